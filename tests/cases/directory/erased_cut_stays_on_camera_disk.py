#!/usr/bin/python3 -B
"""DIR6, DIR10: `withdraw CUT --erase` "destroys every copy", but leaves the camera's.

Trigger: another node cuts the camera's clip, the source expires, and the operator erases the cut.
Expected: the cut's segment leaves every store.db. Control: the operator erases the source.
"""
import contextlib
import sqlite3

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, CUT_NAME = "/h/replay/match", "/h/replay/goal"
NODES = ["camera", "crew", "p1", "p2", "p3"]
CUT_SEGMENT = 2


def list_stored_segments(node, stream_id):
    prefix = b"segment/1/" + bytes.fromhex(stream_id)
    with contextlib.closing(sqlite3.connect(f"file:{node}/store.db?mode=ro", uri=True)) as database:
        rows = database.execute(
            "SELECT key FROM entries WHERE key > ? AND key < ?", [prefix, prefix + b"\xff"]
        )
        return sorted({int.from_bytes(key[len(prefix) : -1], "big") for (key,) in rows})


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, NODES) as site:
        site.start_nodes()
        source = site.publish_clip("camera", SOURCE, "--retention", 12, duration_s=6)
        stream_id = site.get_publication("camera", SOURCE)["stream"]["id"]
        site.run_checked("crew", "cut", SOURCE, CUT_NAME, "--last", 2)
        require_condition(
            wait_until(lambda: site.list_states("p1")[source] == "cut_source", 30), "no expiry"
        )
        site.run_checked("p1", "withdraw", SOURCE if is_control else CUT_NAME, "--erase", "--yes")

        def list_holders():
            return [node for node in NODES if CUT_SEGMENT in list_stored_segments(node, stream_id)]

        if wait_until(lambda: not list_holders(), 25):
            return []
        return [f"{list_holders()} store the cut's segment"]


run_case(detect_fault)

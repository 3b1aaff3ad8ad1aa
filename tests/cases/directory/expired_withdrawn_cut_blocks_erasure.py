#!/usr/bin/python3 -B
"""DIR6, DIR10: erasing a cut leaves the segments that it shares with an expired, withdrawn cut.

Expected: no cut that can still be served refers to segments 2 and 3, so both leave
store.db. --control does not withdraw the expired cut.
"""
import contextlib
import sqlite3
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, ERASED_CUT, EXPIRED_CUT = "/h/match", "/h/foul", "/h/goal"


def list_stored_segments(node, stream_id):
    prefix = b"segment/1/" + bytes.fromhex(stream_id)
    with contextlib.closing(sqlite3.connect(f"file:{node}/store.db?mode=ro", uri=True)) as database:
        rows = database.execute(
            "SELECT key FROM entries WHERE key > ? AND key < ?", [prefix, prefix + b"\xff"]
        )
        return {int.from_bytes(key[len(prefix) : -1], "big") for (key,) in rows}


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        source = site.publish_clip("camera", SOURCE, "--retention", 12, duration_s=8)
        stream_id = site.get_publication("camera", SOURCE)["stream"]["id"]
        site.run_checked("camera", "cut", SOURCE, ERASED_CUT, "--last", 4)
        site.run_checked("camera", "cut", SOURCE, EXPIRED_CUT, "--last", 4, "--retention", 8)
        if not is_control:
            site.run_checked("p1", "withdraw", EXPIRED_CUT)
        time.sleep(14)
        require_condition(site.list_states("p1")[source] == "cut_source", "no expiry")
        site.run_checked("p1", "withdraw", ERASED_CUT, "--erase", "--yes")

        def list_holders():
            return [node for node in site.nodes if {2, 3} & list_stored_segments(node, stream_id)]

        if wait_until(lambda: not list_holders(), 15):
            return []
        return [f"{list_holders()} store the erased cut; states: {site.list_states('p2')}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR6, DIR10: `withdraw CUT --erase` reports that it "destroys every copy", and erases no byte.

Trigger: the cut's source has expired, so the poles keep those segments only for the cut.
Expected: the cut's segments leave each pole's store.db.
Control: the command erases the source, and the cut with it.
"""
import contextlib
import sqlite3

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, CUT_NAME = "/h/replay/match", "/h/replay/goal"
POLES = ["p1", "p2", "p3"]
CUT_SEGMENT = 2


def list_stored_segments(pole, stream_id):
    prefix = b"segment/1/" + bytes.fromhex(stream_id)
    with contextlib.closing(sqlite3.connect(f"file:{pole}/store.db?mode=ro", uri=True)) as database:
        rows = database.execute(
            "SELECT key FROM entries WHERE key > ? AND key < ?", [prefix, prefix + b"\xff"]
        )
        return sorted({int.from_bytes(key[len(prefix) : -1], "big") for (key,) in rows})


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", *POLES]) as site:
        site.start_nodes()
        source = site.publish_clip("camera", SOURCE, "--retention", 8, duration_s=6)
        stream_id = site.get_publication("camera", SOURCE)["stream"]["id"]
        site.run_checked("camera", "cut", SOURCE, CUT_NAME, "--last", 2)
        require_condition(
            wait_until(lambda: site.list_states("p1")[source] == "cut_source"), "no expiry"
        )
        site.run_checked("p1", "withdraw", SOURCE if is_control else CUT_NAME, "--erase", "--yes")

        def list_holders():
            return [pole for pole in POLES if CUT_SEGMENT in list_stored_segments(pole, stream_id)]

        if wait_until(lambda: not list_holders(), 30):
            return []
        return [f"{list_holders()} store the cut's segment; states: {site.list_states('p2')}"]


run_case(detect_fault)

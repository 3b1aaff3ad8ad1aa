#!/usr/bin/python3 -B
"""DIR6, DIR10: `revoke --erase` lists a cut of the feed's tail as destroyed, but no pole erases it.

Expected: the listed cut is `erased`, its bytes leave the poles, and it never plays again.
Control: the cutoff precedes the whole feed, so the cut's source is erased as a version.
"""
import contextlib
import sqlite3
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME, CUT_NAME = "/h/live/main", "/h/replay/encore"
POLES = ["p1", "p2", "p3"]


def format_present_time():
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())


def list_stored_segments(pole, stream_id):
    prefix = b"segment/1/" + bytes.fromhex(stream_id)
    with contextlib.closing(sqlite3.connect(f"file:{pole}/store.db?mode=ro", uri=True)) as database:
        rows = database.execute(
            "SELECT key FROM entries WHERE key > ? AND key < ?", [prefix, prefix + b"\xff"]
        )
        return sorted({int.from_bytes(key[len(prefix) : -1], "big") for (key,) in rows})


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "editor", *POLES]) as site:
        site.start_nodes()
        cutoff = format_present_time()
        time.sleep(3)
        site.start_feed("camera", NAME)
        stream = site.wait_for_acknowledgements("camera", NAME, 2)["stream"]
        cutoff = cutoff if is_control else format_present_time()
        site.wait_for_acknowledgements("camera", NAME, 11)
        cut = site.run_json("editor", "cut", NAME, CUT_NAME, "--start", "16", "--duration", "6")[
            "stream"
        ]
        site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff)
        erasure = site.run_checked(
            "p1", "revoke", "keys/camera.cert", "--keep-before", cutoff, "--erase", "--yes"
        )
        require_condition(cut["versioned_name"] in erasure.errors, "--erase does not list the cut")
        violations = []
        if not wait_until(
            lambda: all(8 not in list_stored_segments(pole, stream["id"]) for pole in POLES), 20
        ):
            violations.append(
                "the poles still store"
                f" {[list_stored_segments(pole, stream['id']) for pole in POLES]}; the cut has 8"
                " to 10"
            )
        if (state := site.list_states("p2")[cut["versioned_name"]]) != "erased":
            violations.append(f"the listed cut is {state}; expected erased")
        site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", "now")
        time.sleep(2)
        if (status := site.fetch_path("p2", f"/hls{cut['versioned_name']}/0.m4s").status) == 200:
            violations.append(
                f"after a later --keep-before, the gateway answers {status} for the cut that was"
                " erased for good"
            )
        return violations


run_case(detect_fault)

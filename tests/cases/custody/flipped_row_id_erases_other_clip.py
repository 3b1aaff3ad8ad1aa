#!/usr/bin/python3 -B
"""CUS7: one flipped bit in an index entry's row identifier deletes a layer of another clip.

The entry belongs to /h/old, and then names a row of /h/clip, whose entries and pages are intact.
The last custodian restarts, and /h/old is erased. Expected: /h/clip is still served.
--control flips no bit. AREA: custody.
"""
import contextlib
import signal
import sqlite3
import time

from harness.case import log_event, read_lines, require_condition, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def flip_row_id(path, old_id, clip_id):
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        rows = database.execute("SELECT key, large_id FROM entries WHERE large_id > 1").fetchall()
    clip_rows = {row for key, row in rows if key.startswith(b"segment/1/" + clip_id)}
    with open(path, "r+b") as file:
        contents = file.read()
        for key, row in rows:
            targets = {row ^ 1 << bit for bit in range(7)} & clip_rows
            if not key.startswith(b"segment/1/" + old_id) or not targets or row > 127:
                continue
            if contents.count(key + bytes([row])) == 1:
                file.seek(contents.index(key + bytes([row])) + len(key))
                file.write(bytes([min(targets)]))
                return log_event(f"row {row} -> {min(targets)}")
    require_condition(False, "an entry whose row identifier is one bit from a row of /h/clip")


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        stream_ids = []
        for seed, name in enumerate(["old", "clip"]):
            video = create_centred_video("input.y4m", 8, seed, amplitude=128)
            site.run_checked("crew", "publish", f"/h/{name}", video, "--digests", f"{name}.sums")
            streams = [status["stream"] for status in site.list_named_publications("crew")]
            stream_ids += [s["id"] for s in streams if s["id"] not in stream_ids]
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        if not is_control:
            flip_row_id("p1/store.db", *map(bytes.fromhex, stream_ids))
        site.start_nodes("p1")
        expected_digests = read_lines("clip.sums")
        site.run_checked("p1", "withdraw", "/h/old", "--erase", "--yes")
        time.sleep(3)
        return site.fetch_digests("p1", "/h/clip", timeout_s=4) != expected_digests


run_case(detect_fault)

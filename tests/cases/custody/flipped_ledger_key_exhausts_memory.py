#!/usr/bin/python3 -B
"""CUS7, CUS3, B4: one flipped bit in a publisher's ledger key exhausts its memory at every start.

A crew publishes a clip out of range. Bit 28 of the segment number in the last `handover/1/` key
flips. Expected: the daemon starts, and hands the clip over. The script limits it to 512 MiB.
--control flips a bit in the value of that entry.
"""
import contextlib
import resource
import signal
import sqlite3

from harness.case import log_event, read_lines, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
KEY_PREFIX = b"handover/1/"
MAX_DATA_BYTES = 512 << 20


def flip_bit(path, is_control):
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        key, value = database.execute(
            "SELECT key, value FROM entries WHERE key > ? AND key < ? ORDER BY key DESC",
            [KEY_PREFIX, KEY_PREFIX + b"\xff" * 9],
        ).fetchone()
    with open(path, "r+b") as file:
        contents = bytearray(file.read())
        require_condition(contents.count(key + value) == 1, "one copy of the entry")
        offset = len(key) + len(value) - 1 if is_control else len(KEY_PREFIX) + 8
        contents[contents.index(key + value) + offset] ^= 0x10
        file.seek(0)
        file.write(contents)


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes("crew")
        video = create_centred_video("input.y4m", 6)
        site.run_cli("crew", "publish", "/h/clip", video, "--digests", "digests", "--timeout", "3")
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        flip_bit("crew/store.db", is_control)
        site.start_nodes(*POLES)
        site.start_nodes("crew", should_wait=False)
        daemon = site.daemons["crew"]
        resource.prlimit(daemon.pid, resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES))
        wait_until(lambda: daemon.poll() is not None, 20)
        log_event(f"the daemon's exit status is {daemon.poll()}; its log:", site.read_log("crew"))
        has_exited = daemon.poll() is not None
        site.stop_nodes("crew")
        return has_exited or site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

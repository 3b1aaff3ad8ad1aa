#!/usr/bin/python3 -B
"""DIR6: after one flipped bit in store.db-checksums, `--erase` silently leaves video on the disk.

store.db is intact. Expected: no layer of the erased clip is in store.db, or the pole logs that some
remain. --control flips no bit. AREA: custody.
"""
import contextlib
import os
import signal
import sqlite3
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        site.run_checked(
            "crew", "publish", "/h/clip", create_centred_video("input.y4m", 16, amplitude=128)
        )
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        with contextlib.closing(sqlite3.connect("file:p1/store.db?mode=ro", uri=True)) as database:
            rows = database.execute("SELECT value FROM large_values")
            markers = [value[len(value) // 2 :][:32] for (value,) in rows]
            (leaf,) = database.execute(
                "SELECT pageno FROM dbstat WHERE name = 'large_values' AND pagetype = 'leaf' "
                "ORDER BY ncell DESC"
            ).fetchone()
        if not is_control and os.path.exists("p1/store.db-checksums"):
            with open("p1/store.db-checksums", "r+b") as file:
                byte = os.pread(file.fileno(), 1, 4 * leaf)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 4]), 4 * leaf)
        site.start_nodes("p1")
        site.run_checked("crew", "withdraw", "/h/clip", "--erase", "--yes")
        time.sleep(8)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        with open("p1/store.db", "rb") as file:
            contents = file.read()
        remaining_count = sum(marker in contents for marker in markers)
        messages = [line for line in site.read_log("p1").splitlines() if "[info]" not in line]
        log_event(f"{remaining_count} of {len(markers)} layers remain; the log has {messages}")
        return remaining_count > 0 and not messages


run_case(detect_fault)

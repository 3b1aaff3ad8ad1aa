#!/usr/bin/python3 -B
"""CUS7, DIR9: lost ledger entries of withdrawn video are not rebuilt after a second restart.

A clip is withdrawn. Two custodians die for good. The third loses its ledger entries (deleted here
with sqlite3, as a damaged index page would drop them), starts, and restarts. `restore` succeeds.
Expected: three poles pin the clip. --control omits the second restart.
Harness: tests/cases/custody.
"""
import contextlib
import signal
import sqlite3
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

OLD_POLES, LIVE_POLES = ["p1", "p2", "p3"], ["p1", "p4", "p5"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *OLD_POLES, "p4", "p5"]) as site:
        site.start_nodes("crew", *OLD_POLES)
        video = create_centred_video("input.y4m", 4)
        site.run_checked("crew", "publish", "/h/clip", video)
        site.run_checked("p1", "withdraw", "/h/clip")
        time.sleep(3)
        site.stop_nodes("crew", *OLD_POLES, signal_number=signal.SIGTERM)
        with contextlib.closing(sqlite3.connect("p1/store.db")) as database, database:
            bounds = [b"custody/1/", b"custody/2/"]
            database.execute("DELETE FROM entries WHERE key > ? AND key < ?", bounds)
        site.start_nodes(*LIVE_POLES)
        # A later clip makes p1 write its ledger's size.
        site.run_checked("p4", "publish", "/h/other", video, "--key", "keys/crew.key")
        time.sleep(3)
        if not is_control:
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
            site.start_nodes("p1")

        def list_pinned_bytes():
            return [site.get_status(pole)["custody_used_bytes"] for pole in LIVE_POLES]

        initial_bytes = list_pinned_bytes()
        site.run_checked("p1", "restore", "/h/clip")
        is_pinned = wait_until(lambda: min(list_pinned_bytes()) > max(initial_bytes), 90, 2)
        log_event("custody_used_bytes:", initial_bytes, "then", list_pinned_bytes())
        site.fetch_digests("p4", "/h/clip")
        return not is_pinned


run_case(detect_fault)

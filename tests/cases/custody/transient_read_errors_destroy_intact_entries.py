#!/usr/bin/python3 -B
"""B3, CUS7: 20 s of read errors make a running pole discard intact video for good.

Reads of the last custodian's store fail for 20 s, except those of the header, the two root pages
and the last page, which a kernel has in its page cache. No byte is damaged. Expected: the clip
plays afterwards, as deployment.md says of a "read error while running".
--control lets the errors last 3 s.
"""
import os
import signal
import time

from bad_sectors import inject_bad_sectors
from harness.case import log_event, read_lines, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
PAGE_SIZE = 8192


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        # Its layers are stored in the index, which then exceeds SQLite's cache of 64 pages.
        video = create_centred_video("input.y4m", 400, amplitude=2, size=32)
        site.run_checked("crew", "publish", "/h/clip", video, "--digests", "digests")
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        byte_count = os.path.getsize("p1/store.db") - 4 * PAGE_SIZE
        with inject_bad_sectors("p1/store.db", 3 * PAGE_SIZE, byte_count, "failing"):
            site.start_nodes("p1")
        open("failing", "w").close()
        time.sleep(3 if is_control else 20)
        os.remove("failing")
        time.sleep(5)
        is_served = site.fetch_digests("p1", "/h/clip", timeout_s=5) == read_lines("digests")
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        is_served &= site.fetch_digests("p1", "/h/clip", timeout_s=5) == read_lines("digests")
        log_event("".join(line for line in open("p1.log") if "read failed" not in line)[-1500:])
        return not is_served


run_case(detect_fault)

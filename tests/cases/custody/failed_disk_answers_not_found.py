#!/usr/bin/python3 -B
"""GW1, DIR1, CUS7: a connected pole whose reads fail answers 404 for acknowledged clips.

Its neighbours are healthy and hold the clips. Expected: 200, 503 or 504. --control only delays
the reads.
"""
import signal

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

# The gateway keeps the newest clips in memory, so the script uses replaced versions.
VERSION_COUNT = 8


def detect_fault(checkout, is_control):
    with CustodySite(
        checkout, ["crew", "p1", "p2", "p3", "p4"], settings={"p4": "custody_mb=0"}
    ) as site:
        site.start_nodes()
        create_centred_video("input.y4m", 2)
        for index in range(VERSION_COUNT):
            site.run_checked("crew", "publish", "/h/clip", "input.y4m", "--title", str(index))
        names = [
            status["stream"]["versioned_name"] for status in site.list_named_publications("crew")
        ]
        site.stop_nodes("p4", signal_number=signal.SIGTERM)
        site.start_nodes("p4")
        # Any write empties the page cache of SQLite's reading connection.
        site.run_checked("p4", "safety", "announce", "Storm")
        site.inject_disk_fault("p4", "pread64", "delay_enter=100" if is_control else "error=EIO")
        statuses = [
            site.fetch_path("p4", f"/hls{name}/index.m3u8", timeout_s=15).status for name in names
        ]
        log_event("HTTP statuses:", statuses)
        return 404 in statuses


run_case(detect_fault)

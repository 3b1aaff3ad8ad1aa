#!/usr/bin/python3 -B
"""B3, CUS1, DIR17: a transient read error makes a pole erase intact directory records from its
disk.

p1 is the last pole. Its reads fail with EIO while each version of a clip is requested once.
Expected: it serves every version afterwards, at the latest after a restart. --control only
delays the reads.
"""
import signal
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

# The gateway keeps the newest clips in memory, so the script uses replaced versions.
VERSION_COUNT = 8


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        create_centred_video("input.y4m", 2)
        for index in range(VERSION_COUNT):
            site.run_checked("crew", "publish", "/h/clip", "input.y4m", "--title", str(index))
        names = [
            status["stream"]["versioned_name"] for status in site.list_named_publications("crew")
        ]
        time.sleep(25)  # The custodians confirm one another's copies within 20 s.
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        # Any write empties the page cache of SQLite's reading connection.
        site.run_cli("p1", "safety", "announce", "Storm")
        tracer = site.inject_disk_fault(
            "p1", "pread64", "delay_enter=100" if is_control else "error=EIO"
        )
        for name in names:
            site.run_cli("p1", "trace", name, is_quiet=True)
        tracer.terminate()
        tracer.wait()
        time.sleep(7)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        lost_names = [name for name in names if not site.fetch_digests("p1", name, timeout_s=3)]
        log_event(f"after a restart, p1 does not serve {lost_names}")
        return bool(lost_names)


run_case(detect_fault)

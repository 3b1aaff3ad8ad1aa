#!/usr/bin/python3 -B
"""B3, CUS1: after a transient read error, a custodian refuses an intact segment until it restarts.
p1 is the last custodian. Its reads fail with EIO for 3 s, during which the scrubber reads a
segment.
Expected: the clip can be fetched once reads succeed again. --control only delays the reads.
"""
import os
import signal
import time

from harness.case import log_event, read_lines, require_condition, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 10, amplitude=128),
            "--digests",
            "digests",
        )
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        time.sleep(3)
        tracer = site.inject_disk_fault(
            "p1", "pread64", "delay_enter=100" if is_control else "error=EIO"
        )
        time.sleep(3)
        tracer.terminate()
        tracer.wait()
        time.sleep(int(os.environ.get("RECOVERY_DELAY_S", 45)))
        if site.fetch_digests("p1", "/h/clip") == read_lines("digests"):
            return False
        log_event(f"restarting p1, whose log is:\n{site.read_log('p1')}")
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        require_condition(
            site.fetch_digests("p1", "/h/clip") == read_lines("digests"),
            "the store of p1 is intact",
        )
        return True


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS7, MON1: a healthy pole reports lost segments when it restarts within 60 s of an eviction.

Full poles evict a withdrawn clip to store a new one, and one then restarts.
Expected: `custody.segments_lost` stays 0. --control gives the poles room for both clips.
"""
import signal
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(POLES, f"custody_mb={30 if is_control else 3}")
    with CustodySite(checkout, ["crew", *POLES], settings=settings) as site:
        site.start_nodes()
        site.run_checked(
            "crew", "publish", "/h/old", create_centred_video("old.y4m", 10, seed=1, amplitude=128)
        )
        site.run_checked("crew", "withdraw", "/h/old")
        time.sleep(2)
        site.run_checked(
            "crew",
            "publish",
            "/h/new",
            create_centred_video("new.y4m", 10, seed=2, amplitude=128),
            "--timeout",
            "40",
        )
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        time.sleep(5)
        lost_count = site.get_status("p1")["counters"].get("custody.segments_lost", 0)
        log_event(f"custody.segments_lost of p1: {lost_count}; expected 0\n{site.read_log('p1')}")
        return lost_count > 0


run_case(detect_fault)

#!/usr/bin/python3 -B
"""COM1, CUS7: a healthy disk written by 82b5ee6 (PREVIOUS_CHECKOUT) must not be reported as lossy.

Trigger: a publisher's key withdrew a clip, and poles evicted it, before the upgrade.
Control: the site key withdrew it. Harness: tests/cases/directory.
"""
import os
import signal
import time
from harness.case import log_event, run_case
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(POLES, "custody_mb=4")
    with DirectorySite(
        os.environ["PREVIOUS_CHECKOUT"], ["crew", *POLES], settings=settings
    ) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/a", duration_s=16)
        key = "keys/site.key" if is_control else "keys/crew.key"
        site.run_checked("crew", "withdraw", "/h/a", "--key", key)
        time.sleep(2)
        site.publish_clip("crew", "/h/filler", seed=1, duration_s=16)
        time.sleep(3)
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        site.checkout = checkout
        site.start_nodes(*POLES)
        for _ in range(4):
            time.sleep(12)
            counters = site.get_status("p1")["counters"]
            log_event({name: n for name, n in counters.items() if "custody" in name})
        lost_count = counters.get("custody.segments_lost")
        return [f"p1 reports {lost_count} lost segments; expected 0"] if lost_count else []


run_case(detect_fault)

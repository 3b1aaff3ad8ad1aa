#!/usr/bin/python3 -B
"""DIR15, COR11: a feed that is withdrawn while its key expires returns with a false length.

Trigger: a camera dies, and the operator withdraws its feed. `set-time` ends its key, and the
operator restores the feed. All poles answer.
Expected: a session ends after the last stored segment, and `export` exits with 0.
Control: the operator restores the feed before `set-time`.
"""
import time

from feed_end_checks import check_feed_length
from harness.case import run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        shorten_certificate("camera")
        site.start_nodes()
        publisher = site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 2)
        publisher.kill()
        site.stop_nodes("camera")
        site.run_checked("p1", "withdraw", FEED)
        time.sleep(10)
        if is_control:
            site.run_checked("p1", "restore", FEED)
        site.run_checked("p1", "set-time")
        if not is_control:
            site.run_checked("p1", "restore", FEED)
        return check_feed_length(site, FEED)


run_case(detect_fault)

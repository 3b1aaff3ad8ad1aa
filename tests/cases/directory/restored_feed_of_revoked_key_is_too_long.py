#!/usr/bin/python3 -B
"""DIR13, COR11: a feed that is withdrawn while its key is revoked returns with a false length.

Trigger: a camera is unplugged and stolen. The operator withdraws its feed, revokes its key with
--keep-before, and restores the feed.
Expected: the feed ends at "the last stored segment" (lifecycle.md), so that a session ends and
`export` exits with 0.
Control: the operator restores the feed before revoking the key.
"""
import time

from feed_end_checks import check_feed_length
from harness.case import run_case
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        publisher = site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 2)
        publisher.kill()
        site.stop_nodes("camera")
        site.run_checked("p1", "withdraw", FEED)
        time.sleep(10)
        if is_control:
            site.run_checked("p1", "restore", FEED)
        site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", "now")
        if not is_control:
            site.run_checked("p1", "restore", FEED)
        return check_feed_length(site, FEED)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR1, COR11: a phone gives a feed the length that it had before its tail was erased.

Trigger: `revoke --keep-before --erase` erases the end of a feed. The operator later corrects the
time forward, without --erase. A phone that was off meanwhile then plays the feed.
Expected: the phone has its pole's length, and its session ends.
Control: the operator does not correct the time.
"""
import signal
import time

from feed_end_checks import does_session_end
from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

FEED, REPLICAS = "/h/live/main", ["camera", "p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, [*REPLICAS, "v1"]) as site:
        site.start_nodes(*REPLICAS)
        publisher = site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 2)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        site.wait_for_acknowledgements("camera", FEED, 6)
        publisher.send_signal(signal.SIGINT)
        require_condition(site.finish_cli(publisher).returncode == 0, "publish failed")
        revocation = ("revoke", "keys/camera.cert", "--keep-before")
        site.run_checked("p1", *revocation, cutoff, "--erase", "--yes")
        if not is_control:
            site.run_checked("p1", *revocation, "now")
        site.start_nodes("v1")
        time.sleep(2)
        pole_count, phone_count = (
            site.get_reply(node, "resolve_name", name=FEED, timeout=5)["result"]["segment_count"]
            for node in ("p1", "v1")
        )
        violations = (
            [] if does_session_end("v1", FEED, 30) else ["a session did not end within 30 s"]
        )
        if phone_count != pole_count:
            violations.append(f"segment_count is {phone_count} on the phone, {pole_count} on p1")
        return violations


run_case(detect_fault)

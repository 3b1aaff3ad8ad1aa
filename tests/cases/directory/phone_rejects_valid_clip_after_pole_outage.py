#!/usr/bin/python3 -B
"""A phone's node must play a clip that reached the poles before its key expired.

Trigger: all poles are off for 15 s after the expiry, while the phone runs. Control: they stay on.
"""
import signal
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    nodes = ["crew", *POLES, "viewer"]
    with DirectorySite(checkout, nodes, list(zip(nodes, nodes[1:]))) as site:
        shorten_certificate("crew")
        site.start_nodes()
        first_clip = site.publish_clip("crew", "/h/replay/first")
        second_clip = site.publish_clip("crew", "/h/replay/second", seed=1)
        require_condition(
            not site.list_unserved_segments("viewer", first_clip, 1), "the phone cannot play"
        )
        time.sleep(3)
        site.run_checked("p1", "set-time")
        time.sleep(2)
        if not is_control:
            site.stop_nodes(*POLES, signal_number=signal.SIGTERM)
        time.sleep(15)
        if not is_control:
            site.start_nodes(*POLES)
        require_condition(
            wait_until(lambda: not site.list_unserved_segments("p3", second_clip, 1)),
            "p3 cannot play",
        )
        if wait_until(lambda: not site.list_unserved_segments("viewer", second_clip, 1), 30):
            return []
        site.run_cli("viewer", "trace", "/h/replay/second")
        site.run_cli("viewer", "ls")
        return [
            f"the phone cannot play {second_clip}, which its pole plays; drops:"
            f" {site.get_status('viewer')['drops']}"
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A phone lists a dead camera's feed as running, while its pole lists it as offline.

Control: the script asks the pole.
"""
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"
LINKS = [("camera", "p1"), ("p1", "p2"), ("p2", "p3"), ("p1", "v1")]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3", "v1"], LINKS) as site:

        def is_offline(node):
            return site.run_json(node, "ls")["streams"][0].get("is_camera_offline")

        site.start_nodes()
        site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 1)
        site.stop_nodes("camera")
        require_condition(wait_until(lambda: is_offline("p1"), 60, 1), "p1 has a route")
        node = "p1" if is_control else "v1"
        return [] if wait_until(lambda: is_offline(node), 5, 1) else [f"{node} lists it as running"]


run_case(detect_fault)

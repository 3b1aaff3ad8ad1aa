#!/usr/bin/python3 -B
"""A cut-off pole must stop serving a clip once a phone that knows of its withdrawal moves to it.

Control: the pole rejoins the site instead.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/replay/goal"
LINKS = [("crew", "p1"), ("p1", "p2"), ("p2", "p3"), ("v1", "p1"), ("v1", "p3")]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3", "v1"], LINKS) as site:

        def has_stopped_serving():
            site.run_cli("v1", "ls", is_quiet=True)
            return site.list_states("p3")[clip] == "withdrawn"

        site.block_links(("v1", "p3"))
        site.start_nodes()
        clip = site.publish_clip("crew", NAME)
        require_condition(not site.list_unserved_segments("v1", clip, 1), "v1 lacks the clip")
        site.partition_nodes("p3")
        site.run_checked("p1", "withdraw", NAME)
        time.sleep(2)
        require_condition(site.list_unserved_segments("v1", clip, 1), "v1 lacks the withdrawal")
        require_condition(site.list_states("p3")[clip] == "active", "p3 is not cut off")
        site.block_links(*([("v1", "p3")] if is_control else [("v1", "p1"), ("p2", "p3")]))
        return [] if wait_until(has_stopped_serving, 30, 1) else ["p3 still serves the clip"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A clip that was published with no pole in range keeps its name against a later one.

Expected: with right clocks, the later publication wins. Control: both publishers are in range.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/replay/goal"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["c1", "c2", "p1", "p2", "p3"]) as site:
        if not is_control:
            site.partition_nodes("c1")
        site.start_nodes()
        video = create_video("earlier.y4m", 2, 1)
        site.run_cli("c1", "publish", NAME, video, "--preset", "light", "--timeout", 4)
        time.sleep(2)
        later = site.publish_clip("c2", NAME)
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("p1")) == 2, 40), "no sync")
        resolved = site.run_json("p1", "ls")["streams"][0]["versioned_name"]
        return [] if resolved == later else [f"the name means {resolved}; expected {later}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A clip that was published with no pole in range and no clock keeps its name against a later one.

Expected: the later publication wins. Control: the first publisher's clock is right.
"""
import time

from clock_error import set_clock_error
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/replay/goal"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["c1", "c2", "p1", "p2", "p3"]) as site:
        site.partition_nodes("c1")
        site.start_nodes("c2", "p1", "p2", "p3")
        with set_clock_error(0 if is_control else -86400):
            site.start_nodes("c1")
        video = create_video("earlier.y4m", 2, 1)
        site.run_cli("c1", "publish", NAME, video, "--preset", "light", "--timeout", 2)
        time.sleep(2)
        later = site.publish_clip("c2", NAME)
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("p1")) == 2, 40), "no sync")
        resolved = site.run_json("p1", "ls")["streams"][0]["versioned_name"]
        return [] if resolved == later else [f"the name means {resolved}; expected {later}"]


run_case(detect_fault)

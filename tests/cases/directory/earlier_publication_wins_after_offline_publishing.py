#!/usr/bin/python3 -B
"""COR2, custody: Versions: with right clocks and poles in range, the later publication wins.

Trigger: before the partition, the name was published twice with no pole in range.
Control: those two publications had poles in range. Harness: tests/cases/directory.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/replay/goal"
POLES = [f"p{index}" for index in range(1, 7)]
LINKS = [("c1", "p1"), ("c2", "p6"), *zip(POLES, POLES[1:])]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["c1", "c2", *POLES], LINKS) as site:
        site.start_nodes()
        if not is_control:
            site.partition_nodes("c1")
            site.wait_for_neighbors("c1", 0)
        for seed in (10, 11):
            video = create_video(f"old-{seed}.y4m", 2, seed)
            site.run_cli("c1", "publish", NAME, video, "--preset", "light", "--timeout", 5)
            time.sleep(2)
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("c2")) == 2, 40), "no sync")
        time.sleep(3)
        site.partition_nodes("c1", "p1", "p2", "p3")
        for seed, node in enumerate(("c1", "c1", "c2")):
            latest = site.publish_clip(node, NAME, seed=seed)
            time.sleep(4)
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("p6")) == 5, 40), "no sync")
        resolved = site.run_json("p6", "ls")["streams"][0]["versioned_name"]
        return [] if resolved == latest else [f"the name means {resolved}; expected {latest}"]


run_case(detect_fault)

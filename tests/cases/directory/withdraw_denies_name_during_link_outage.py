#!/usr/bin/python3 -B
"""`withdraw` must not say "was never published" for a clip whose `publish` has exited 0.

Trigger: the link to its pole is down from before `publish` until 8 s after it.
Control: no outage. Harness: tests/cases/directory.
"""
import time
from harness.case import run_case
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 6)]
NAME = "/h/clip"


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", *POLES], [("crew", "p1"), *zip(POLES, POLES[1:])]
    ) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/earlier")
        time.sleep(5)
        if not is_control:
            site.partition_nodes("p4", "p5")
        site.publish_clip("crew", NAME)
        time.sleep(3)
        process = site.spawn_cli("p5", "withdraw", NAME)
        time.sleep(5)
        site.heal_partitions()
        errors = site.finish_cli(process).errors
        return [errors.strip()] if "never published" in errors else []


run_case(detect_fault)

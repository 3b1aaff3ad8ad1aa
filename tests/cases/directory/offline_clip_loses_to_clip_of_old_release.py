#!/usr/bin/python3 -B
"""docs/reference/records.md: a later offline clip loses to an offline clip of 1cce79a.

Trigger: under PREVIOUS_CHECKOUT the camera publishes with no pole in range, and hands
over. After the upgrade a crew node, which was off, publishes the name with no pole in range.
Expected: all clocks are right, so the later clip wins. --control runs CHECKOUT from the start.
"""
import os
import time

from harness.case import run_case
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME, POLES = "/h/match", ["p1", "p2", "p3"]


def publish_offline(site, node, title):
    options = ("--preset", "light", "--timeout", 2, "--title", title)
    site.run_cli(node, "publish", NAME, create_video(f"{title}.y4m", 2, len(title)), *options)
    site.heal_partitions()
    site.wait_for_acknowledgements(node, NAME, 1)


def detect_fault(checkout, is_control):
    first_checkout = checkout if is_control else os.environ["PREVIOUS_CHECKOUT"]
    with DirectorySite(first_checkout, ["camera", "crew", *POLES]) as site:
        site.start_nodes()
        site.stop_nodes("crew")
        site.partition_nodes("camera")
        time.sleep(10)
        publish_offline(site, "camera", "first")
        site.stop_nodes("camera", *POLES)
        site.checkout = checkout
        site.partition_nodes("crew")
        site.start_nodes()
        publish_offline(site, "crew", "second")
        title = site.run_json("p2", "ls")["streams"][0]["title"]
        return [] if title == "second" else [f"{NAME} means '{title}': {site.list_states('p2')}"]


run_case(detect_fault)

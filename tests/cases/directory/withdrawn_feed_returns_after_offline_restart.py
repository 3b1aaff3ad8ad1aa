#!/usr/bin/python3 -B
"""A withdrawn feed is on air again if its camera's daemon restarts with no pole in range.

The running `publish` continues as a later version, which the withdrawal does not cover.
Expected: no version is served. Control: the camera stays in range.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        feed = site.start_feed("camera", NAME)
        first_version = site.wait_for_acknowledgements("camera", NAME, 1)["stream"]["version"]
        site.stop_nodes("camera")
        site.run_checked("p1", "withdraw", NAME)
        if not is_control:
            site.partition_nodes("camera")
        site.start_nodes("camera")

        def has_continued():
            stream = site.get_publication("camera", NAME).get("stream", {})
            return stream.get("version", 0) > first_version

        require_condition(
            wait_until(lambda: feed.poll() is not None or has_continued(), 40),
            "publish neither exited nor continued",
        )
        site.heal_partitions()
        site.wait_for_neighbors("camera", 3)
        time.sleep(10)
        states = site.list_states("p1")
        return [f"the states are {states}"] if "active" in states.values() else []


run_case(detect_fault)

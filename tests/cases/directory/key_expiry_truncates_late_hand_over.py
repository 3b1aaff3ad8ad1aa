#!/usr/bin/python3 -B
"""DIR15, B3, EXP8: video that three poles had acknowledged keeps playing after its key expires.

A camera records 15 segments and loses power. It restarts and hands them over, and `set-time`
then ends its key. Trigger: the camera is out of range while it records. Control: it is in range.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME, SEGMENT_COUNT = "/h/live/main", 15


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        shorten_certificate("camera")
        if not is_control:
            site.partition_nodes("camera")
        site.start_nodes()
        feed = site.start_feed("camera", NAME)
        require_condition(
            wait_until(
                lambda: site.get_publication("camera", NAME).get("segment_count", 0)
                > SEGMENT_COUNT,
                70,
            ),
            f"the feed has fewer than {SEGMENT_COUNT} segments",
        )
        site.stop_nodes("camera")
        feed.kill()
        site.heal_partitions()
        site.start_nodes("camera")
        require_condition(
            wait_until(lambda: site.get_publication("camera", NAME).get("is_safe_to_leave"), 20),
            "the hand-over did not finish",
        )
        versioned_name = site.get_publication("camera", NAME)["stream"]["versioned_name"]
        site.stop_nodes("camera")
        require_condition(
            not site.list_unserved_segments("p1", versioned_name, SEGMENT_COUNT),
            "segments are missing",
        )
        time.sleep(4)
        site.run_checked("p1", "set-time")
        site.run_cli("p1", "export", "--all", "--copy", "--timeout", 3, "-o", "archive")
        unserved = site.list_unserved_segments("p1", versioned_name, SEGMENT_COUNT)
        return [f"the acknowledged segments {unserved} are no longer served"] if unserved else []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR15: segments that cut-off poles accept after their key's expiry stop once those rejoin.

Trigger: the camera and its poles are cut off during `set-time` and for 24 s after it.
Control: no partition. In both, the segments from before the expiry must keep playing.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
POLES = ["p1", "p2", "p3", "p4"]
LINKS = [("camera", "p1"), *zip(POLES, POLES[1:])]
# The schedule's tolerance, and the segment in progress.
MAX_EXTRA_COUNT = 4


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", *POLES], LINKS) as site:

        def get_segment_count(pole):
            return site.run_json(pole, "ls")["streams"][0]["segment_count"]

        shorten_certificate("camera")
        site.start_nodes()
        site.start_feed("camera", NAME)
        publication = site.wait_for_acknowledgements("camera", NAME, 3)
        if not is_control:
            site.partition_nodes("p4")
        setting = site.run_json("p4", "set-time")
        stream = publication["stream"]
        scheduled_count = (setting["site_time"] - stream["published_at"]) // 2 + 1
        time.sleep(3 if is_control else 24)
        site.heal_partitions()
        require_condition(
            wait_until(lambda: all(get_segment_count(pole) for pole in POLES), 40),
            "the feed has not ended on all poles",
        )
        time.sleep(6)
        violations = [
            f"{pole} lists {count} segments; {scheduled_count} preceded the expiry"
            for pole in POLES
            if (count := get_segment_count(pole)) > scheduled_count + MAX_EXTRA_COUNT
        ]
        acknowledged_count = publication["fully_acknowledged_count"]
        if lost := site.list_unserved_segments("p4", stream["versioned_name"], acknowledged_count):
            violations.append(f"segments {lost} preceded the expiry and are not served")
        return violations


run_case(detect_fault)

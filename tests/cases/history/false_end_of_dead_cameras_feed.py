#!/usr/bin/python3 -B
"""COR11: a pole that is cut off for 25 s must not send `end` in the middle of a replaced feed.

The camera never returns, so the feed has no signed end. The page must still get `end` after its
last segment.
--control has no partition.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import PageViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 c2-p1 p1-p2 p2-p3 p3-p4") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 10, amplitude=1)
        publisher = cluster.spawn_cli("c1", "publish", NAME, video, "--live", "--loop")
        time.sleep(42)
        publication = cluster.get_status("c1")["publications"][-1]
        cluster.stop_nodes("c1")
        publisher.kill()
        cluster.spawn_cli("c2", "publish", NAME, video, "--live", "--loop")
        time.sleep(6)
        cluster.run_checked(
            "p4", "get", publication["stream"]["versioned_name"], "--raw", "raw", "--duration", 4
        )
        if not is_control:
            cluster.partition_nodes("p4")
        viewer = PageViewer(
            cluster, "p4", publication["stream"]["versioned_name"], is_live=False, segment=0
        )
        time.sleep(25)
        cluster.heal_partitions()
        require_condition(
            wait_until(lambda: viewer.ending, 70), f"no end: {viewer.format_summary()}"
        )
        print(viewer.format_summary())
        if len(viewer.positions) < publication["fully_acknowledged_count"]:
            return (
                f"`end` after {len(viewer.positions)} of"
                f" {publication['fully_acknowledged_count']} acknowledged segments"
            )


run_case(detect_fault)

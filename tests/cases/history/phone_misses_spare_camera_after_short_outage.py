#!/usr/bin/python3 -B
"""COR2, DIR12: a phone that misses one record broadcast stays on the replaced camera indefinitely.

The phone's link drops everything for about 1.3 s while the spare camera starts. --control has the
same outage 6 s before the spare camera starts.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import SessionViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 c2-p1 p1-p2 p2-p3 m1-p1") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 10, amplitude=1)
        cluster.spawn_cli("c1", "publish", NAME, video, "--live", "--loop")
        time.sleep(7)
        viewer = SessionViewer(cluster, "m1", NAME)
        time.sleep(10)
        first_version = viewer.positions[-1][0]
        if is_control:
            cluster.partition_nodes("m1")
            time.sleep(1.3)
            cluster.heal_partitions()
            time.sleep(6)
        cluster.spawn_cli("c2", "publish", NAME, video, "--live", "--loop")
        time.sleep(1.9)  # The record is published with the first segment, after 2 s.
        outage_start = time.monotonic()
        if not is_control:
            cluster.partition_nodes("m1")
        require_condition(
            wait_until(
                lambda: cluster.call_method("p1", "get_highest_version", name=NAME)[0]["result"]
                > first_version,
                interval_s=0.02,
            ),
            "p1 does not learn the spare camera's version",
        )
        time.sleep(0.9)
        cluster.heal_partitions()
        print(
            "outage during the broadcast:"
            f" {0 if is_control else time.monotonic() - outage_start:.1f} s"
        )
        has_moved = wait_until(lambda: viewer.positions[-1][0] > first_version, 45)
        print(viewer.format_summary())
        require_condition(not viewer.exception, "the viewer raised an exception")
        if not has_moved:
            return "45 s after the spare camera started, the phone still plays the replaced camera"


run_case(detect_fault)

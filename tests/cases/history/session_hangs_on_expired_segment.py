#!/usr/bin/python3 -B
"""COR11, COR5: after an outage, a session on an ended feed with --retention never resumes.

Its next segment expires during the outage, and it requests that segment indefinitely although the
later ones are served. --control has no outage.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import SessionViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        stream = cluster.run_json(
            "c1",
            "publish",
            NAME,
            create_distinct_video("feed.y4m", 80, amplitude=1),
            "--live",
            "--retention",
            70,
        )["stream"]
        viewer = SessionViewer(cluster, "p4", NAME)
        require_condition(wait_until(lambda: viewer.positions), "the session did not start")
        if not is_control:
            cluster.partition_nodes("p4")
        time.sleep(18)
        cluster.heal_partitions()
        delivered_count = len(viewer.positions)
        has_resumed = wait_until(
            lambda: len(viewer.positions) > delivered_count or viewer.ending, 35
        )
        _, payloads = cluster.call_method(
            "p4",
            "fetch_segment",
            name=NAME,
            segment=stream["segment_count"] - 1,
            layer_count=1,
            is_playback=True,
            timeout=5,
        )
        print(viewer.format_summary())
        require_condition(payloads and not viewer.exception, "p4 cannot fetch the last segment")
        if not has_resumed:
            return (
                "no segment, end or error in the 35 s after the outage, although segment"
                f" {stream['segment_count'] - 1} is served"
            )


run_case(detect_fault)

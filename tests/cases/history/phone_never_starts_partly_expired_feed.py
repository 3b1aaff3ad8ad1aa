#!/usr/bin/python3 -B
"""B4, COR11, DIR7: on a phone, a session on an ended feed whose oldest segments have expired
never starts.
No fault is injected. --control runs the same session on the phone's pole.
"""
from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import SessionViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    node = "p3" if is_control else "m1"
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 m1-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        stream = cluster.run_json(
            "c1",
            "publish",
            NAME,
            create_distinct_video("feed.y4m", 60, amplitude=1),
            "--live",
            "--retention",
            60,
        )["stream"]
        require_condition(
            wait_until(
                lambda: cluster.call_method("p3", "get_first_segment", stream=stream["id"])[0][
                    "result"
                ]
                > 0,
                30,
            ),
            "segment 0 did not expire",
        )
        viewer = SessionViewer(cluster, node, NAME)
        has_started = wait_until(lambda: viewer.positions, 35)
        _, payloads = cluster.call_method(
            node,
            "fetch_segment",
            name=NAME,
            segment=stream["segment_count"] - 1,
            layer_count=1,
            is_playback=True,
            timeout=5,
        )
        print(viewer.format_summary())
        print(
            "first segment:",
            {
                other: cluster.call_method(other, "get_first_segment", stream=stream["id"])[0]
                for other in ("p3", "m1")
            },
        )
        require_condition(
            payloads and not viewer.exception, f"{node} cannot fetch the last segment"
        )
        if not has_started:
            return (
                f"no segment in 35 s (ending: {viewer.ending}), although {node} can fetch segment"
                f" {stream['segment_count'] - 1}"
            )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A feed is listed as running 70 s after its camera lost power. --control restarts the daemon.

Expected: it is listed as offline, with no length: the camera could be recording out of range.
"""
from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:

        def has_acknowledged_segment():
            publications = cluster.get_status("c1")["publications"]
            return any(item["fully_acknowledged_count"] for item in publications)

        def get_state():
            feed = cluster.run_json("p3", "ls")["streams"][0]
            if feed["segment_count"] is not None:
                return "ended"
            return "offline" if feed.get("is_camera_offline") else "running"

        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 4, amplitude=1)
        publisher = cluster.spawn_cli("c1", "publish", "/h/live", video, "--live", "--loop")
        require_condition(wait_until(has_acknowledged_segment, 40), "no acknowledged segment")
        if get_state() != "running":
            return f"ls lists the feed as {get_state()} while its camera runs"
        cluster.stop_nodes("c1")
        publisher.kill()
        if is_control:
            cluster.start_nodes("c1")
        expected_state = "ended" if is_control else "offline"
        if not wait_until(lambda: get_state() == expected_state, 70, 2):
            return f"ls lists the feed as {get_state()}; expected {expected_state}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""An HLS playlist ends before a feed's acknowledged segments while their custodians are off.

The camera returns with an empty disk, and ends its feed at the last reachable segment.
Expected: no EXT-X-ENDLIST before the last acknowledged one. --control leaves the custodians on.
"""
import shutil
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import HlsViewer

LINKS = "c1-p1 c1-p2 c1-p3 c1-p4 c1-p5 c1-p6 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6"
FIRST_POLES, LAST_POLES = ("p1", "p2", "p3"), ("p4", "p5", "p6")


def detect_fault(checkout, is_control):
    with HistorySite(checkout, LINKS) as cluster:

        def get_acknowledged_count():
            publications = cluster.get_status("c1")["publications"]
            return max((item["fully_acknowledged_count"] for item in publications), default=0)

        def wait_for_acknowledgements(segment_count):
            require_condition(
                wait_until(lambda: get_acknowledged_count() >= segment_count, 50),
                f"fewer than {segment_count} segments were acknowledged",
            )

        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.stop_nodes(*LAST_POLES, signal_number=signal.SIGTERM)
        video = create_distinct_video("feed.y4m", 4, amplitude=1)
        publisher = cluster.spawn_cli("c1", "publish", "/h/live", video, "--live", "--loop")
        wait_for_acknowledgements(2)
        cluster.stop_nodes(*FIRST_POLES, signal_number=signal.SIGTERM)
        publication = cluster.get_status("c1")["publications"][-1]
        segment_count = publication["segment_count"] + 4
        cluster.start_nodes(*LAST_POLES)
        wait_for_acknowledgements(segment_count)
        cluster.stop_nodes("c1", *(() if is_control else LAST_POLES))
        publisher.kill()
        shutil.rmtree("c1")
        cluster.start_nodes("c1", *FIRST_POLES)
        cluster.wait_for_routes()
        viewer = HlsViewer(cluster, "p1", "/h/live")
        wait_until(lambda: viewer.ending or viewer.exception, 55)
        print(viewer.format_summary())
        require_condition(not viewer.exception, viewer.format_summary())
        if viewer.ending and viewer.positions[-1][1] + 1 < segment_count:
            return f"EXT-X-ENDLIST follows segment {viewer.positions[-1][1]} of {segment_count}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""`cut` omits acknowledged segments if one of their custodians is revoked and two are silent.

Expected: the cut has the requested range, or the command fails.
--control leaves one of the two running.
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

LINKS = "c1-p1 c1-p2 c1-p3 c1-p4 c1-p5 c1-p6 c2-p4 p1-p2 p2-p3 p2-p4 p4-p5 p5-p6"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, LINKS) as cluster:

        def wait_for_acknowledgements(segment_count):
            def get_count():
                publications = cluster.get_status("c1")["publications"]
                return max((item["fully_acknowledged_count"] for item in publications), default=0)

            require_condition(
                wait_until(lambda: get_count() >= segment_count, 40),
                f"fewer than {segment_count} segments were acknowledged",
            )

        cluster.start_nodes()
        cluster.wait_for_routes()
        time.sleep(3)  # Each node records the poles to which it has a route.
        cluster.stop_nodes("p1", "p2", "p3", signal_number=signal.SIGTERM)
        video = create_distinct_video("feed.y4m", 16, amplitude=1)
        publisher = cluster.spawn_cli("c1", "publish", "/h/live", video, "--live")
        wait_for_acknowledgements(2)
        cluster.stop_nodes("p4", "p5", "p6", signal_number=signal.SIGTERM)
        cluster.start_nodes("p1", "p2", "p3")
        require_condition(cluster.finish_cli(publisher).returncode == 0, publisher.errors)
        stream = publisher.result["stream"]
        cluster.stop_nodes("c1", "p1", "p3")
        cluster.start_nodes("p4", "p5", "p6")
        cluster.wait_for_routes()
        if not is_control:
            cluster.stop_nodes("p2")
        cluster.run_checked("p4", "revoke", "keys/p1.cert")
        time.sleep(5)  # The revocation reaches c2.
        cut = cluster.run_cli(
            "c2", "cut", stream["versioned_name"], "/h/cut", "--duration", 16, "--timeout", 25
        )
        if cut.returncode == 0 and cut.result["is_shortened"]:
            return f"cut exited 0 with {cut.result['stream']['segment_count']} of 8 segments"


run_case(detect_fault)

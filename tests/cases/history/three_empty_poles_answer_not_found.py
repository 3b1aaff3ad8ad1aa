#!/usr/bin/python3 -B
"""Three emptied poles that reach only each other answer `not_found` for an acknowledged clip.

Expected: an error that is not permanent. --control empties and starts only two of them.
"""
import shutil

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6") as cluster:

        def is_not_found():
            response = cluster.call_method("p4", "resolve_name", name="/h/clip", timeout=3)[0]
            require_condition(response["error"]["code"] != "invalid_input", response)
            return response["error"]["code"] == "not_found"

        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        cluster.run_checked("c1", "publish", "/h/clip", video, "--timeout", 40)
        cluster.stop_nodes("p4", "p5", "p6")
        cluster.partition_nodes("p4", "p5", "p6")
        poles = ("p4", "p5") if is_control else ("p4", "p5", "p6")
        for pole in poles:
            shutil.rmtree(pole)
        cluster.start_nodes(*poles)
        cluster.wait_for_routes(*poles)
        if wait_until(is_not_found, 20, 1):
            return "p4 answers not_found for /h/clip"


run_case(detect_fault)

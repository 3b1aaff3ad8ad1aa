#!/usr/bin/python3 -B
"""`export --all` exits 0 without a clip, on poles that never had a route to its custodians.

Expected: the status is 3. --control connects the two
groups once before the partition.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

GROUP = ("p4", "p5", "p6", "c2")


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6 c2-p6") as cluster:
        if not is_control:
            cluster.partition_nodes(*GROUP)
        cluster.start_nodes()
        if is_control:
            cluster.wait_for_routes()
            time.sleep(12)
            cluster.partition_nodes(*GROUP)
        cluster.wait_for_routes(*GROUP)
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        cluster.run_checked("c1", "publish", "/h/clip", video, "--timeout", 60)
        cluster.run_checked("c2", "publish", "/h/other", video, "--timeout", 60)
        export = cluster.run_cli("p5", "export", "--all", "-o", "archive", "--copy")
        require_condition(export.returncode in (0, 3), export.errors)
        if export.returncode == 0:
            return f"export --all exited 0 without /h/clip: {export.result}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""EXP1, EXP2: `export NAME` on a cut-off pole exits 0 without a later, acknowledged version of
the feed.
--control leaves the partition out.
"""
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6 p6-c2") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 4, amplitude=1)
        cluster.run_checked("c1", "publish", NAME, video, "--live", "--timeout", 60)
        time.sleep(3)
        if not is_control:
            cluster.partition_nodes("c1", "p1", "p2", "p3")
        cluster.run_checked("c2", "publish", NAME, video, "--live", "--timeout", 60)
        time.sleep(10)
        export = cluster.run_cli("p1", "export", NAME, "-o", "feed.mkv", "--copy", "--timeout", 10)
        if export.returncode != (0 if is_control else 3):
            return f"export exited with {export.returncode}"
        if export.returncode == 0 and export.result["duration"] < 8:
            return f"export exited 0 with {export.result['duration']} of 8 s"


run_case(detect_fault)

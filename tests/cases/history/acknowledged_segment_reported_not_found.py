#!/usr/bin/python3 -B
"""GW1, DIR3: an acknowledged segment whose custodians are unreachable gets the permanent error 404.
The publisher has rejoined with an empty disk, and is then cut off. --control asks another
cut-off node.
"""
import shutil
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    node = "c2" if is_control else "c1"
    with HistorySite(checkout, "c1-p1 c2-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        stream = cluster.run_json(
            "c1", "publish", "/h/clip", create_distinct_video("clip.y4m", 4, amplitude=1)
        )["stream"]
        cluster.stop_nodes(node)
        shutil.rmtree(node)
        cluster.start_nodes(node)
        cluster.wait_for_routes()
        cluster.partition_nodes(node)
        time.sleep(20)
        status, _, body = cluster.fetch_path(node, f"/hls{stream['versioned_name']}/0.m4s")
        print(status, body[:200])
        if status == 404:
            return "expected 503 or 504 for a segment that three poles store, got 404"


run_case(detect_fault)

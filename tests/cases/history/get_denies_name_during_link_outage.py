#!/usr/bin/python3 -B
"""`get`, `export` and `cut` must not give `not_found` for a clip whose `publish` has exited 0.

Trigger: the link to their pole is down from before `publish` until 8 s after it. A name that was
never published must still give `not_found`. --control has no outage.
"""
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

NAME = "/h/clip"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 c2-p5") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        cluster.run_checked("c1", "publish", "/h/earlier", video)
        time.sleep(5)
        if not is_control:
            cluster.partition_nodes("p4", "p5", "c2")
        cluster.run_checked("c1", "publish", NAME, video, "--timeout", 60)
        processes = [
            cluster.spawn_cli("p5", "get", NAME, "--raw", "raw"),
            cluster.spawn_cli("p5", "export", NAME, "-o", "clip.mkv"),
            cluster.spawn_cli("c2", "cut", NAME, "/h/cut", "--last", 2),
        ]
        time.sleep(8)
        cluster.heal_partitions()
        for process in map(cluster.finish_cli, processes):
            if process.returncode != 0:
                return f"{process.args[1]} exited {process.returncode}: {process.result}"
        result = cluster.run_cli("p5", "get", "/h/missing", "--raw", "missing").result
        if result["error"]["code"] != "not_found":
            return f"expected not_found for a missing name, got {result}"


run_case(detect_fault)

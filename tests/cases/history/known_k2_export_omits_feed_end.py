#!/usr/bin/python3 -B
"""K2 (EXP8): `export --all` exits 0 without a feed's end that only two unreachable poles store.

--control leaves those two poles running.
"""
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        publisher = cluster.spawn_cli(
            "c1", "publish", NAME, create_distinct_video("feed.y4m", 40, amplitude=1), "--live"
        )
        time.sleep(9)
        cluster.partition_nodes("c1", "p1", "p2")
        time.sleep(14)
        stored_count = cluster.run_json("p2", "get", NAME, "--raw", "raw")["segment_count"]
        time.sleep(2)
        publisher.kill()
        cluster.stop_nodes("c1", *(() if is_control else ("p1", "p2")))
        cluster.heal_partitions()
        cluster.wait_for_routes()
        export = cluster.run_cli(
            "p5", "export", "--all", "-o", "archive", "--copy", "--timeout", 10
        )
        if export.returncode != (0 if is_control else 3):
            return f"export exited with {export.returncode}"
        saved_count = sum(file["segment_count"] for file in export.result["files"])
        if export.returncode == 0 and saved_count < stored_count:
            return f"export --all exited 0 with {saved_count} of at least {stored_count} segments"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A later `publish` exits with 0, but the name keeps an earlier publication. AREA: history.

Trigger: c1 publishes file A and leaves range; c2 publishes file B under the same name; 5 s later c1
publishes file A again, and returns. All clocks are right. --control keeps c1 in range.
Expected: the name means the later publication, A (custody.md: Versions).
"""
import time

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p0 c2-p1 p0-p1 p1-p2 p0-p2") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        options = ["--preset", "light", "--timeout", 40, "--title"]
        first = ["publish", "/h/clip", create_distinct_video("a.y4m", 2, 1), *options, "A"]
        cluster.run_checked("c1", *first)
        if not is_control:
            cluster.partition_nodes("c1")
        time.sleep(2)
        cluster.run_checked(
            "c2", "publish", "/h/clip", create_distinct_video("b.y4m", 2, 2), *options, "B"
        )
        time.sleep(5)
        process = cluster.spawn_cli("c1", *first)
        time.sleep(8)
        cluster.heal_partitions()
        cluster.finish_cli(process)
        require_condition(process.returncode == 0, f"publish failed: {process.errors}")
        time.sleep(10)
        titles = [stream["title"] for stream in cluster.run_json("p2", "ls")["streams"]]
        if titles != ["A"]:
            return f"the last publish, of A, exited with 0 ({process.errors!r}); ls has {titles}"


run_case(detect_fault)

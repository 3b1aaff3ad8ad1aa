#!/usr/bin/python3 -B
"""K16 (DIR12): a feed signed with --key is listed as running 70 s after its camera's daemon
restarted.
--control signs with the daemon's own key.
"""
import time

from harness.case import run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.run_checked(None, "key", "publisher", "crew", "/h")
        cluster.start_nodes()
        cluster.wait_for_routes()
        publisher = cluster.spawn_cli(
            "c1",
            "publish",
            "/h/live",
            create_distinct_video("feed.y4m", 30, amplitude=1),
            "--live",
            *(() if is_control else ("--key", "keys/crew.key"))
        )
        time.sleep(9)
        cluster.stop_nodes("c1")
        publisher.kill()
        cluster.start_nodes("c1")
        if not wait_until(
            lambda: cluster.run_json("p3", "ls")["streams"][0]["segment_count"], 70, 2
        ):
            return "ls lists the feed as running"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A repeated `publish --retention` makes an active clip `expired` at once. AREA: history.

Trigger: the poles are off while the publisher's count of the retention period ends, so it signs a
feed end for the clip. The poles return and serve the clip, and `publish` is repeated.
--control restarts the poles before the publisher's count ends.
Expected: the repeat exits with 0 and restarts the retention period (DIR7, PUB2).
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

RETENTION_S = 40


def list_states(cluster, node):
    return [item["state"] for item in cluster.run_json(node, "ls", "--all")["versions"]]


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c-p0 p0-p1 p1-p2 p0-p2") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        arguments = [
            "publish",
            "/h/clip",
            create_distinct_video("clip.y4m", 2),
            "--preset",
            "light",
        ]
        arguments += ["--retention", f"{RETENTION_S}s", "--timeout", 30]
        cluster.run_checked("c", *arguments)
        time.sleep(8)
        cluster.stop_nodes(*cluster.poles, signal_number=signal.SIGTERM)
        time.sleep(15 if is_control else RETENTION_S - 6)
        cluster.start_nodes(*cluster.poles)
        cluster.wait_for_routes()
        require_condition(
            wait_until(lambda: list_states(cluster, "c") == ["active"], 10), "c: not active"
        )
        time.sleep(4)
        require_condition(list_states(cluster, "p1") == ["active"], "p1: not active")
        repeat = cluster.run_cli("c", *arguments)
        time.sleep(2)
        download = cluster.run_cli("p1", "get", "/h/clip", "-o", "copy.mkv", "--copy")
        if repeat.returncode != 0 or download.returncode != 0:
            return (
                f"the repeat exits with {repeat.returncode} ({repeat.result.get('error')}), and get"
                f" with {download.returncode}; states: {list_states(cluster, 'p1')}"
            )


run_case(detect_fault)

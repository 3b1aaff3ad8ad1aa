#!/usr/bin/python3 -B
"""Publishers take a clip for expired, and archive without it, while poles serve it. AREA: history.

Trigger: all poles lose power (SIGKILL) 10 s after the hand-over, and stay off until the publisher's
count of the retention period has ended. --control stops them with SIGTERM.
Expected: a connected publisher agrees with the poles (DIR1), and its archive has the clip (EXP8).
"""
import signal
import time

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

RETENTION_S = 45


def list_states(cluster, node):
    versions = cluster.run_json(node, "ls", "/h/clip", "--all")["versions"]
    return [item["state"] for item in versions]


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c-p0 p0-p1 p1-p2 p0-p2 office-p2") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        arguments = [
            "publish",
            "/h/clip",
            create_distinct_video("clip.y4m", 2),
            "--preset",
            "light",
        ]
        cluster.run_checked("c", "publish", "/h/other", "clip.y4m", "--preset", "light")
        cluster.run_checked("c", *arguments, "--retention", f"{RETENTION_S}s", "--timeout", 30)
        time.sleep(10)
        signal_number = signal.SIGTERM if is_control else signal.SIGKILL
        cluster.stop_nodes("office", *cluster.poles, signal_number=signal_number)
        time.sleep(RETENTION_S - 8)
        cluster.start_nodes("office", *cluster.poles)
        cluster.wait_for_routes()
        time.sleep(15)
        states = {node: list_states(cluster, node) for node in cluster.nodes}
        archive = cluster.run_cli("office", "export", "--all", "-o", "archive", "--copy")
        require_condition(list_states(cluster, "p2") == ["active"], f"states: {states}")
        if any(value != ["active"] for value in states.values()):
            return (
                f"states: {states}; export --all on office exits with {archive.returncode} and "
                f"writes {len(archive.result.get('files', []))} of 2 files"
            )


run_case(detect_fault)

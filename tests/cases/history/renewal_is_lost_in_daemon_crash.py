#!/usr/bin/python3 -B
"""A repeated `publish --retention` exits with 0, but has not renewed the clip. AREA: history.

Trigger: the daemon crashes before it has synced or sent the renewal. The poles are off, and the
daemon restarts from a copy of its directory from just before the repeat.
--control keeps the directory.
Expected: the poles have the renewal once the repeat has exited with 0 (DIR7, PUB2).
"""
import shutil
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def get_revision(cluster, node):
    return cluster.run_json(node, "ls")["streams"][0]["revision"]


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
        arguments += ["--retention", "1h", "--timeout", 120]
        cluster.run_checked("c", *arguments)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
        shutil.copytree("c", "c.copy")
        cluster.start_nodes("c")
        repeat = cluster.spawn_cli("c", *arguments)
        require_condition(wait_until(lambda: get_revision(cluster, "c"), 60), "c: no renewal")
        cluster.stop_nodes("c")
        if not is_control:
            shutil.rmtree("c")
            shutil.move("c.copy", "c")
        cluster.start_nodes()
        cluster.finish_cli(repeat, timeout_s=150)
        require_condition(repeat.returncode == 0, f"the repeat fails: {repeat.errors[-400:]}")
        if not wait_until(lambda: get_revision(cluster, "p1"), 20):
            return "the repeat exits with 0, but p1 has no renewal"


run_case(detect_fault)

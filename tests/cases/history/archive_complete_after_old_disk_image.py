#!/usr/bin/python3 -B
"""`export --all` exits 0 without an acknowledged clip, because it trusts an old disk image.

The clip's three custodians lose power before its record reaches another pole, and one returns with
an older disk image. Expected: the clip is saved, or the status is 3. --control keeps that disk.
"""
import shutil

from harness.case import require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5") as cluster:
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.run_checked("c1", "publish", "/h/first", video, "--timeout", 40)
        cluster.run_checked("p5", "get", "/h/first", "--raw", "raw")
        cluster.stop_nodes("p3")
        shutil.copytree("p3", "image")
        cluster.start_nodes("p3")
        cluster.wait_for_routes()
        cluster.partition_nodes("p4", "p5")
        cluster.run_checked("c1", "publish", "/h/second", video, "--timeout", 40)
        cluster.stop_nodes("c1", "p1", "p2", "p3")
        if not is_control:
            shutil.rmtree("p3")
            shutil.move("image", "p3")
        cluster.heal_partitions()
        cluster.start_nodes("p3")
        cluster.wait_for_routes()
        export = cluster.run_cli("p5", "export", "--all", "-o", "archive", "--copy")
        require_condition(export.returncode in (0, 3), export.errors)
        if export.returncode == 0 and len(export.result["files"]) < 2:
            return f"export --all exited 0 without /h/second: {export.result}"


run_case(detect_fault)

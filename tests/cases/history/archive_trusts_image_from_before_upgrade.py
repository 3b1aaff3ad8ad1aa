#!/usr/bin/python3 -B
"""EXP8: `export --all` exits with 0 without an acknowledged clip, after a backup is restored.

p3's disk is backed up before the upgrade from PREVIOUS_CHECKOUT. Later the clip's three custodians
lose power before its record reaches another pole, and p3 returns with that backup.
Expected: status 3. --control takes the backup after the upgrade. Harness: tests/cases/history.
"""
import os
import shutil
import time

from harness.case import get_previous_checkout, require_condition, run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    require_condition(os.getenv("PREVIOUS_CHECKOUT"), "no PREVIOUS_CHECKOUT")
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5") as cluster:
        video = create_distinct_video("clip.y4m", 2, amplitude=1)
        if not is_control:
            cluster.checkout = get_previous_checkout()
        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.run_checked("c1", "publish", "/h/first", video, "--timeout", 40)
        cluster.run_checked("p5", "get", "/h/first", "--raw", "raw")
        time.sleep(3)
        cluster.stop_nodes(*cluster.nodes)
        shutil.copytree("p3", "image")
        cluster.checkout = checkout
        cluster.start_nodes()
        cluster.wait_for_routes()
        time.sleep(28)  # A restarted pole counts distant poles as contacts after 25 s.
        cluster.partition_nodes("p4", "p5")
        cluster.run_checked("c1", "publish", "/h/second", video, "--timeout", 40)
        cluster.stop_nodes("c1", "p1", "p2", "p3")
        shutil.rmtree("p3")
        shutil.move("image", "p3")
        cluster.heal_partitions()
        cluster.start_nodes("p3")
        cluster.wait_for_routes()
        export = cluster.run_cli("p5", "export", "--all", "-o", "archive", "--copy")
        require_condition(export.returncode in (0, 3), export.errors)
        if export.returncode == 0 and len(export.result["files"]) < 2:
            return "export --all exited 0 without /h/second"


run_case(detect_fault)

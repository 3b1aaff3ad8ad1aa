#!/usr/bin/python3 -B
"""DIR10, CUS9: after `withdraw SOURCE --erase`, poles take no copy of an unlisted cut.

Trigger: with no pole in range, the camera cuts its own clip. The operator erases the clip, the
camera returns for 10 s and stops, and the operator restores the name.
Expected: the cut plays from the poles. Control: the operator withdraws without --erase.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, CUT_NAME = "/h/replay/match", "/h/replay/save"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip("camera", SOURCE, duration_s=4)
        site.partition_nodes("camera")
        site.run_cli("camera", "cut", SOURCE, CUT_NAME, "--last", 2, "--timeout", 2)
        require_condition(site.list_states("camera", CUT_NAME), "camera has no cut")
        site.run_checked("p1", "withdraw", SOURCE, *([] if is_control else ["--erase", "--yes"]))
        time.sleep(3)
        site.heal_partitions()
        require_condition(wait_until(lambda: site.list_states("p1", CUT_NAME), 30), "no cut")
        time.sleep(10)
        site.stop_nodes("camera")
        site.run_cli("p1", "restore", SOURCE)
        download = site.run_cli("p1", "get", CUT_NAME, "--raw", "raw", "--timeout", 8)
        return [f"{CUT_NAME} cannot be fetched"] if download.returncode else []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR3: poles with new disks take a silent custodian for a spare, and deny its clip's name.

p1-p3 acknowledge a clip. p1 and p2 return with empty disks while p3 is off, p4 is deployed, and a
second clip is published. Expected: `get` of the first clip answers `not_ready`, and `not_found`
only if the operator declares p3 a spare. --control keeps the disk of p2.
"""
import shutil
import time

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "cam", "p1", "p2", "p3", "p4"]) as site:
        site.start_nodes("crew", "p1", "p2", "p3")
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        site.stop_nodes("crew", "p1", "p2", "p3")
        for pole in ["p1"] if is_control else ["p1", "p2"]:
            shutil.rmtree(pole)
        site.start_nodes("cam", "p1", "p2", "p4")
        site.run_checked("cam", "publish", "/h/other", "input.y4m")
        time.sleep(3)
        result = site.run_cli("p1", "get", "/h/clip", "--raw", "raw", "--json")
        if is_control:
            return result.returncode != 0
        declared = site.run_cli("p1", "get", "/h/clip", "--raw", "raw", "--json", "--spare-poles=1")
        return "not_ready" not in result.output or "not_found" not in declared.output


run_case(detect_fault)

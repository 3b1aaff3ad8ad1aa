#!/usr/bin/python3 -B
"""DIR3: a gateway with a new disk takes a silent custodian for a spare, and denies its clip.

p1-p3 acknowledge a clip. p1 and p2 return with empty disks while p3 is off, p4 is deployed, and a
second clip is published. Expected: the gateway does not answer 404 for the first clip.
--control keeps the disk of p2.
"""
import shutil

from harness.case import run_case, wait_until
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

        def get_final_status():
            status = site.fetch_path("p1", "/api/streams/h/clip").status
            return status if status < 500 else None

        return wait_until(get_final_status, 40, 1) == 404


run_case(detect_fault)

#!/usr/bin/python3 -B
"""EXP8, DIR3: poles with new disks take a silent custodian for a spare.

p1-p3 acknowledge a clip. p1 and p2 return with empty disks while p3 is off, and the spare p4 is
deployed. A second clip is published. All four certificates are beside site.cert.
Expected: `export --all` exits with 3, or has the first clip. --control keeps the disk of p2.
Harness: tests/cases/custody.
"""
import glob
import shutil
import time

from harness.case import require_condition, run_case, wait_until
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
        export = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy")
        site.fetch_digests("p1", "/h/clip")
        if not is_control:
            site.run_cli("p1", "withdraw", "/h/clip")
        site.start_nodes("p3")
        require_condition(
            wait_until(lambda: site.fetch_digests("p1", "/h/clip"), 20), "p3 still has the clip"
        )
        return export.returncode == 0 and not glob.glob("archive/h_clip.*.mkv")


run_case(detect_fault)

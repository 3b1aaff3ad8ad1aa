#!/usr/bin/python3 -B
"""EXP8: on a site of three poles, an unseen custodian is not counted as unseen. AREA: custody.

p1-p3 acknowledge a clip. p1 and p2 return with empty disks while p3 is off, and take another clip.
Expected: `export --all` has the first clip or does not exit with 0, and `withdraw` does not answer
`not_found`. --control issues a fourth pole key, which never runs.
"""
import os
import shutil
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(
        checkout, ["crew", "cam", "p1", "p2", "p3"] + (["p4"] if is_control else [])
    ) as site:
        site.start_nodes("crew", "p1", "p2", "p3")
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        site.stop_nodes("crew", "p1", "p2", "p3")
        for pole in ("p1", "p2"):
            shutil.rmtree(pole)
        site.start_nodes("cam", "p1", "p2")
        site.run_cli("cam", "publish", "/h/other", "input.y4m", "--timeout=3")
        time.sleep(3)
        archive = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy", "--json")
        names = os.listdir("archive")
        log_event(names)
        withdrawal = site.run_cli("p1", "withdraw", "/h/clip", "--key=keys/crew.key", "--json")
        is_omitted = archive.returncode == 0 and not any("clip" in name for name in names)
        return is_omitted or "not_found" in withdrawal.output


run_case(detect_fault)

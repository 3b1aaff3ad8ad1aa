#!/usr/bin/python3 -B
"""The spool of an `export NAME` in the archive's directory gives status 3 for good.

An export of one clip with --retention to archive/goal.mkv is interrupted, and the clip expires.
Expected: `export --all -o archive` exits with 0, or names that spool. --control interrupts an
export to another directory.
"""
import glob
import os

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive, wait_for_state


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked("cam", "publish", "/h/other", create_centred_video("other.y4m", 2))
        video = create_centred_video("input.y4m", 12, amplitude=128)
        site.run_checked("cam", "publish", "/h/goal", video, "--retention=20")
        os.mkdir("archive")
        path = "goal.mkv" if is_control else "archive/goal.mkv"
        exporter = site.spawn_cli("p1", "export", "/h/goal", "-o", path)
        has_segment = wait_until(lambda: glob.glob(f"{path}.partial/*.segment"), 10, 0.001)
        exporter.kill()
        exporter.wait()
        require_condition(has_segment and not os.path.exists(path), "an interrupted export")
        wait_for_state(site, "expired")
        status, result = [export_archive(site) for _ in range(2)][-1]
        log_event(status, result["failures"])
        return status != 0 and "goal.mkv.partial" not in str(result["failures"])


run_case(detect_fault)

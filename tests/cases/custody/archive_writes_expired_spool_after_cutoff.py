#!/usr/bin/python3 -B
"""DIR13, EXP1: the spool of an expired feed is written beyond a revocation's cutoff.

Expected: the file ends at the cutoff. A copy of the spool gives no file once a second cutoff
excludes the whole feed. --control revokes nothing, and expects the whole spool.
"""
import glob
import shutil
import time

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import (
    export_archive,
    format_current_time,
    interrupt_export,
    wait_for_state,
)


def count_saved_segments(site):
    return sum(file["segment_count"] for file in export_archive(site)[1].get("files", []))


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 6, amplitude=128)
        early_cutoff = format_current_time()
        time.sleep(3)
        options = ("--live", "--loop", "--duration=18", "--retention=30")
        camera = site.spawn_cli("cam", "publish", "/h/live", video, *options)
        time.sleep(6)
        cutoff = format_current_time()
        site.finish_cli(camera)
        interrupt_export(site, 7)
        spooled_count = len(glob.glob("archive/*.partial/*.segment"))
        shutil.copytree("archive", "interrupted")
        if not is_control:
            site.run_checked("p1", "revoke", "keys/cam.cert", "--keep-before", cutoff)
        wait_for_state(site, "expired")
        saved_count = count_saved_segments(site)
        if is_control:
            return saved_count != spooled_count
        shutil.rmtree("archive")
        shutil.move("interrupted", "archive")
        site.run_checked("p1", "revoke", "keys/cam.cert", "--keep-before", early_cutoff)
        return not 0 < saved_count < 7 or count_saved_segments(site) > 0


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR6, EXP1: the spool of an erased version must not be written as that of an expired one.

A clip expires, and is erased while a cut refers to it. Expected: no file of the clip.
--control erases nothing, and expects that file.
"""
import glob
import time

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive, interrupt_export, wait_for_state


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "editor", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 12, amplitude=128)
        site.run_checked("cam", "publish", "/h/source", video, "--retention=20")
        interrupt_export(site, 1)
        site.run_checked("editor", "cut", "/h/source", "/h/cut", "--last", "2")
        wait_for_state(site, "cut_source")
        if not is_control:
            site.run_checked("p1", "withdraw", "/h/source", "--erase", "--yes")
            time.sleep(1)
        export_archive(site)
        return bool(glob.glob("archive/h_source.*.mkv")) != is_control


run_case(detect_fault)

#!/usr/bin/python3 -B
"""EXP1, EXP8: a valid key's cut of a source from after a cutoff gives every archive status 3.

Expected: status 3 while the source's key is revoked with no cutoff. With one, the cut is left out
and the status is 0. --control publishes the source before the cutoff.
"""
import time

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive, format_current_time


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "editor", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked("editor", "publish", "/h/other", create_centred_video("input.y4m", 4))
        cutoff = format_current_time()
        time.sleep(4)
        site.run_checked("cam", "publish", "/h/source", "input.y4m")
        site.run_checked("editor", "cut", "/h/source", "/h/cut", "--last", "2")
        time.sleep(3)
        cutoff = format_current_time() if is_control else cutoff
        site.run_checked("p1", "revoke", "keys/cam.cert")
        failures = export_archive(site, "--copy")[1]["failures"]
        site.run_checked("p1", "revoke", "keys/cam.cert", "--keep-before", cutoff)
        status, result = export_archive(site, "--copy")
        return (len(failures), status, len(result["files"])) != (2, 0, 3 if is_control else 1)


run_case(detect_fault)

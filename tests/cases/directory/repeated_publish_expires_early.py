#!/usr/bin/python3 -B
"""DIR7, CUS1: `publish --retention 30` of a file that was published 20 s earlier lasts only 10 s.

Expected: the name plays for 30 s from the second command, which exits with 0 and, by PUB2,
keeps the version.
--control gives the second command another title.
"""
import time

from harness.case import log_event, run_case
from harness.sites.directory import DirectorySite
from harness.video import create_video

RETENTION_S = 30


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        arguments = ["publish", "/h/clip", create_video("clip.y4m", 4), "--retention", RETENTION_S]
        site.run_checked("crew", *arguments, "--title", "Goal")
        time.sleep(20)
        start_time = time.monotonic()
        site.run_checked("crew", *arguments, "--title", "Goal 2" if is_control else "Goal")
        time.sleep(max(0, start_time + RETENTION_S / 2 - time.monotonic()))
        if len(states := site.list_states("p2")) != (2 if is_control else 1):
            return [f"the versions are {states}"]
        download = site.run_cli("p2", "get", "/h/clip", "--raw", "raw", "--timeout", 5)
        log_event(site.list_states("p2"))
        if download.returncode == 0:
            return []
        return [f"the clip is gone {time.monotonic() - start_time:.0f} s after `publish`"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS10, DIR6: a pole whose disk is full when `withdraw --erase` arrives keeps the video, also
once it has room again.

Another file takes the last free bytes of p3 for 10 s. Expected: p3 erases the clip, at the
latest when the file is gone. --control leaves 4 MiB free.
"""
import os
import subprocess
import time

from harness.case import log_event, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        mount_tmpfs("p3", 64)
        site.start_nodes()
        site.run_checked(
            "crew", "publish", "/h/clip", create_centred_video("input.y4m", 10, amplitude=128)
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        space = os.statvfs("p3")
        filler_bytes = space.f_bavail * space.f_frsize - (4 << 20 if is_control else 0)
        subprocess.run(["fallocate", "-l", str(filler_bytes), "p3/filler"], check=True)
        site.run_checked("p1", "withdraw", "/h/clip", "--erase", "--yes")
        time.sleep(10)
        log_event("segments on the full disk:", site.list_stored_segments("p3", stream_id))
        os.remove("p3/filler")
        is_erased = wait_until(lambda: not site.list_stored_segments("p3", stream_id), 75)
        log_event(
            "segments of each pole:",
            [site.list_stored_segments(pole, stream_id) for pole in ("p1", "p2", "p3")],
            "custody_used_bytes of p3:",
            site.get_status("p3")["custody_used_bytes"],
        )
        return not is_erased


run_case(detect_fault)

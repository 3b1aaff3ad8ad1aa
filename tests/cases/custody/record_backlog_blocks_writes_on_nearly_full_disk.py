#!/usr/bin/python3 -B
"""CUS10, DIR5: after 60 records have failed on a full disk, a pole stores no record although it
has 16 MiB free again.

Records are refused only under 8 MiB. Expected: `withdraw` and `safety announce` succeed on the
pole, and it still refuses the withdrawn clip after a restart. --control publishes 5 records
while the disk is full.
"""
import os
import signal
import subprocess
import time

from harness.case import log_event, require_condition, run_case
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

FREE_BYTES = 16 << 20
RECORD_COUNT = 60


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        mount_tmpfs("p3", 64)
        site.start_nodes()
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 4))
        space = os.statvfs("p3")
        filler_bytes = space.f_bavail * space.f_frsize - FREE_BYTES
        subprocess.run(["fallocate", "-l", str(filler_bytes + (12 << 20)), "p3/filler"], check=True)
        for index in range(5 if is_control else RECORD_COUNT):
            require_condition(
                site.run_cli(
                    "p1", "revoke", f"{index + 1:016x}", "--force", is_quiet=True
                ).returncode
                == 0,
                "a record is published",
            )
        time.sleep(3)
        os.truncate("p3/filler", filler_bytes)
        time.sleep(12)
        statuses = [
            site.run_cli("p3", *arguments).returncode
            for arguments in (["withdraw", "/h/clip"], ["safety", "announce", "Storm"])
        ]
        time.sleep(12)
        space = os.statvfs("p3")
        log_event(f"p3 has {space.f_bavail * space.f_frsize >> 20} MiB free")
        require_condition(space.f_bavail * space.f_frsize > 10 << 20, "p3 has over 10 MiB free")
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        site.start_nodes("p3")
        is_served = site.fetch_digests("p3", "/h/clip") is not None
        return any(statuses) or is_served


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS10, CUS1: a pole that was stopped cleanly cannot start, or serve its custody, on a full disk.

Expected: with no free space, reading continues. --control leaves 1 MiB free.
"""
import shutil
import signal

from harness.case import log_event, read_lines, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        mount_tmpfs("p1", 64)
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 4),
            "--digests",
            "digests",
        )
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        with open("p1/filler", "wb") as file:
            file.write(bytes(shutil.disk_usage("p1").free - (1 << 20 if is_control else 0)))
        site.start_nodes("p1", should_wait=False)
        wait_until(
            lambda: site.daemons["p1"].poll() is not None or site.get_status("p1").get("is_ready"),
            20,
        )
        log_event(f"exit status of p1: {site.daemons['p1'].poll()}\n{site.read_log('p1')}")
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

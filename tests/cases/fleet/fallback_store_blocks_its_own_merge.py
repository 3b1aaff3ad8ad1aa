#!/usr/bin/python3 -B
"""A fallback store stays for good on a disk that has under 8 MiB free.

The store of p1, which has a fleet order, becomes its fallback store, and 5 MiB are left free.
Expected: the next start merges and removes it. --control leaves 12 MiB. It mounts a tmpfs.
"""
import os
import subprocess

from harness.case import run_case
from harness.disks import mount_tmpfs
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1"]) as site:
        site.provision_site()
        data_directory = site.get_host_directory("p1") / "data"
        data_directory.mkdir()
        mount_tmpfs(data_directory, 64)
        try:
            site.start_nodes()
            site.send_config("p1", "custody_mb = 5\n")
            site.stop_nodes("p1")
            fallback_directory = data_directory / "fallback"
            fallback_directory.mkdir()
            for path in [*data_directory.glob("store.db*"), data_directory / "commit-count"]:
                path.rename(fallback_directory / path.name)
            status = os.statvfs(data_directory)
            free_bytes = (12 if is_control else 5) << 20
            (data_directory / "filler").write_bytes(
                bytes(status.f_bavail * status.f_frsize - free_bytes)
            )
            site.start_nodes("p1")
            print(site.read_log("p1"))
            status_output = site.run_checked("p1", "fleet", "status").output
            return fallback_directory.exists() or "newest release 1" not in status_output
        finally:
            subprocess.run(["umount", "--lazy", data_directory])


run_case(detect_fault)

#!/usr/bin/python3 -B
"""FLE1, FLE2: `fleet send` lists a pole with a full disk as failed, and exits with 1.

Trigger: that pole, p2, is the only link to p3. Control: p1 also reaches p3.
It mounts a tmpfs, so it needs root. The script passes if `send` exits within 90 s.
"""
import os
import subprocess
from harness.case import run_case
from harness.disks import mount_tmpfs
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    links = [("operator-pc", "p1"), ("p1", "p2"), ("p2", "p3"), *[("p1", "p3")] * is_control]
    with FleetSite(checkout, ["p1", "p2", "p3"], ["operator-pc"], links) as site:
        site.provision_site()
        package = site.build_package(checkout, "ridgecastd.deb")
        data_directory = site.get_host_directory("p2") / "data"
        data_directory.mkdir()
        mount_tmpfs(data_directory, 64)
        try:
            site.start_nodes()
            site.wait_for_routes("operator-pc", 3)
            status = os.statvfs(data_directory)
            (data_directory / "filler").write_bytes(
                bytes(status.f_bavail * status.f_frsize - (4 << 20))
            )
            try:
                site.run_cli("operator-pc", "fleet", "send", "--package", package, timeout_s=90)
                return False
            except subprocess.TimeoutExpired:
                print("fleet send is still running after 90 s")
                site.run_cli("operator-pc", "fleet", "status")
                return True
        finally:
            subprocess.run(["umount", "--lazy", data_directory])


run_case(detect_fault)

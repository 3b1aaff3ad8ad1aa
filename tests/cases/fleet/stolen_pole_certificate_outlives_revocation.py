#!/usr/bin/python3 -B
"""After `revoke`, a stolen pole's TLS certificate is still valid under `authority.crt`.

Expected: OpenSSL refuses it. --control also replaces the authority, as docs/stolen-devices.md says.
"""
import shutil
import subprocess

from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("p1", 1)
        shutil.move(site.directory / "poles/p2", site.directory / "stolen")
        site.run_checked("p1", "revoke", "stolen/pole.cert")
        if is_control:
            (site.directory / "keys/authority.crt").unlink()
        site.run_checked(None, "provision", "poles.csv", "--output", "poles")
        command = ["openssl", "verify", "-CAfile", "keys/authority.crt", "stolen/tls.pem"]
        return subprocess.run(command, cwd=site.directory).returncode == 0


run_case(detect_fault)

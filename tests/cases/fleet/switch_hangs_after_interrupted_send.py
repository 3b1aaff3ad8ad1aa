#!/usr/bin/python3 -B
"""FLE2, B4: `fleet switch` must end if no node has the whole release.

Trigger: Ctrl-C stops `fleet send` while it signs the package. Control: after it has printed
"Staging". The script passes if `switch` exits, with any status, within 90 s.
"""
import signal
import subprocess
from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["operator-pc"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "ridgecastd.deb")
        site.start_nodes()
        site.wait_for_routes("operator-pc", 3)
        send = site.spawn_cli(
            "operator-pc", "fleet", "send", "--package", package, stderr=subprocess.PIPE, text=True
        )
        marker = "Staging" if is_control else "Signing"
        require_condition(
            any(marker in line for line in send.stderr), f"send did not print {marker}"
        )
        send.send_signal(signal.SIGINT)
        send.wait()
        try:
            site.run_cli("operator-pc", "fleet", "switch", "--rejoin-timeout", 8, timeout_s=90)
            return False
        except subprocess.TimeoutExpired:
            print("fleet switch is still running after 90 s")
            site.run_cli("operator-pc", "fleet", "status")
            return True


run_case(detect_fault)

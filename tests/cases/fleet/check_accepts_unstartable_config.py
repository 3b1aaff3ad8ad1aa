#!/usr/bin/python3 -B
"""`fleet send` stages a configuration with which the daemon exits with 2 at every start.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps: send `tls_certificates = ["tsl.pem"]`, a file that does not exist. --control mistypes the
key instead.
Expected (docs/fleet.md): a bad configuration is `refused`, and `send` exits with 1.
Observed: every pole is `staged`, and `send` exits with 0.
"""

from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("p1", 2)
        (site.directory / "fleet.toml").write_text(
            'tsl_certificates = ["tls.pem"]\n' if is_control else 'tls_certificates = ["tsl.pem"]\n'
        )
        return site.run_cli("p1", "fleet", "send", "--config", "fleet.toml").returncode == 0


run_case(detect_fault)

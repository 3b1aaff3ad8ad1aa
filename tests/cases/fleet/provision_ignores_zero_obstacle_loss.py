#!/usr/bin/python3 -B
"""`provision --obstacle-loss 0` is silently ignored after a run with another value.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps: provision with --obstacle-loss 15, and again with --obstacle-loss 0. --control uses 1 for
the second run.
Expected: the backbone power of a new site with the second value, or an error.
Observed: exit status 0, and the backbone stays 15 dB too strong.
"""

from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, [f"p{index}" for index in range(20)]) as site:
        site.provision_site("--country", "GB", "--obstacle-loss", "15")
        arguments = (
            "provision",
            "poles.csv",
            "--country",
            "GB",
            "--obstacle-loss",
            int(is_control),
        )
        expected_dbm = site.query_json(None, *arguments, "--output", "new-site")["wifi"][
            "backbone_power_dbm"
        ]
        result = site.query_json(None, *arguments, "--output", "poles")
        if "error" in result:
            return False
        print(
            f"backbone power: expected {expected_dbm} dBm, got"
            f" {result['wifi']['backbone_power_dbm']} dBm"
        )
        return result["wifi"]["backbone_power_dbm"] != expected_dbm


run_case(detect_fault)

#!/usr/bin/python3 -B
"""ANN2, PRO3, CLI1: a number with a leading zero is decimal, or is refused.

Trigger: `--radius 0150` and `--exclude-channels 0120,0124`. Control: the same without the zeros.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    zero = "" if is_control else "0"
    with FleetSite(checkout, [f"p{index}" for index in range(1, 9)], links=[("p1", "p4")]) as site:
        site.provision_site()
        site.start_nodes("p1", "p4")
        site.wait_for_routes("p1", 1)
        announcement = site.run_cli(
            "p1",
            "safety",
            "announce",
            "Please step back.",
            "--around",
            "p1",
            "--radius",
            f"{zero}150",
        )
        has_wrong_radius = (
            announcement.returncode == 0 and "within 150 m" not in announcement.output
        )
        result = site.query_json(
            None,
            "provision",
            "poles.csv",
            "--output",
            "planned",
            "--country",
            "GB",
            "--access-width",
            20,
            "--exclude-channels",
            f"{zero}120,{zero}124",
        )
        channels = {pole["access_channel"] for pole in result.get("poles", [])}
        print("access channels:", sorted(channels), result.get("error", ""))
        return has_wrong_radius or bool(channels & {120, 124})


run_case(detect_fault)

#!/usr/bin/python3 -B
"""`provision` refuses a correct survey in Almeria, Spain. --control is in Somerset."""
from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    latitude, longitude = (51.15, -2.58) if is_control else (37.24, -1.78)
    with FleetSite(checkout, []) as site:
        rows = f"name,lat,lon\na,{latitude},{longitude}\nb,{latitude + 0.0005},{longitude}\n"
        (site.directory / "poles.csv").write_text(rows)
        site.run_checked(None, "key", "site", "/h")
        return site.run_cli(None, "provision", "poles.csv", "--output", "poles").returncode != 0


run_case(detect_fault)

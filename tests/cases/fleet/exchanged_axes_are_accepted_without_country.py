#!/usr/bin/python3 -B
"""`provision` accepts a survey with latitude and longitude exchanged, and so mirrors the map.

Expected: status 2. --control passes --country GB.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

SURVEY = "name,latitude,longitude\na,-2.5850,51.1510\nb,-2.5841,51.1510\n"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["a", "b"]) as site:
        site.run_checked(None, "key", "site", "/h", "--keys", "survey-keys")
        (site.directory / "exchanged.csv").write_text(SURVEY)
        options = ("--keys", "survey-keys", *(("--country", "GB") if is_control else ()))
        return (
            site.run_cli(None, "provision", "exchanged.csv", "-o", "out", *options).returncode == 0
        )


run_case(detect_fault)

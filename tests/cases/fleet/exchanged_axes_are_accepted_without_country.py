#!/usr/bin/python3 -B
"""`provision` accepts a survey with latitude and longitude exchanged, and so mirrors the map.

Expected: status 2. --control passes --country GB.
"""
from operator_site import Site, run_script

SURVEY = "name,latitude,longitude\na,-2.5850,51.1510\nb,-2.5841,51.1510\n"


def detect_fault(checkout, is_control):
    with Site(checkout, ["a", "b"]) as site:
        site.check_cli(None, "key", "site", "/h", "--keys", "survey-keys")
        (site.directory / "exchanged.csv").write_text(SURVEY)
        options = ("--keys", "survey-keys", *(("--country", "GB") if is_control else ()))
        return (
            site.run_cli(None, "provision", "exchanged.csv", "-o", "out", *options).returncode == 0
        )


run_script(detect_fault)

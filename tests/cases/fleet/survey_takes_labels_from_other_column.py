#!/usr/bin/python3 -B
"""PRO1, PRO4: a `Pole` column names the poles, and other columns are ignored.

Trigger: the second survey adds a column "Photo name". Control: it adds "Photo".
A run that refuses the survey, or warns about it, passes.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

ROWS = ["Gate,51.15021,-2.58544", "Barn,51.15076,-2.58544", "Stage,51.15021,-2.58454"]


def provision_survey(site, lines):
    (site.directory / "poles.csv").write_text("\n".join(lines) + "\n")
    result = site.query_json(None, "provision", "poles.csv", "--output", "poles")
    key_ids = {pole["label"]: pole["id"] for pole in result.get("poles", [])}
    print(lines[0], "->", key_ids, "warnings:", result.get("warnings"))
    return key_ids, result.get("warnings") == []


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        site.run_checked(None, "key", "site", "/hartwell")
        expected_ids, _ = provision_survey(site, ["Pole,Latitude,Longitude", *ROWS])
        heading = "Photo" if is_control else "Photo name"
        key_ids, is_silent = provision_survey(
            site,
            [
                f"Pole,Latitude,Longitude,{heading}",
                *(f"{row},IMG_{index:04}.jpg" for index, row in enumerate(ROWS)),
            ],
        )
        return is_silent and key_ids != expected_ids


run_case(detect_fault)

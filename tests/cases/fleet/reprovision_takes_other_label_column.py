#!/usr/bin/python3 -B
"""An unchanged survey that 82b5ee6 provisioned gives every pole a new label and key.
Usage: PREVIOUS_CHECKOUT=(82b5ee6) SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2
set-up failed. The header is "ID,Mast name,x,y"; with --control it is "ID,Name,x,y".
Expected (PRO1): provisioning again keeps the poles' keys, or refuses.
"""
from harness.case import get_previous_checkout, require_condition, run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        heading = "Name" if is_control else "Mast name"
        (site.directory / "poles.csv").write_text(
            f"ID,{heading},x,y\n1,gate,0,0\n2,stage,40,0\n3,camp,80,0\n"
        )
        site.run_checked(None, "key", "site", "/hartwell")
        arguments = ("provision", "poles.csv", "--output", "poles", "--country", "GB")
        before = site.query_json(None, *arguments, checkout=get_previous_checkout())
        require_condition(before.get("poles"), f"provision failed: {before}")
        after = site.query_json(None, *arguments)
        before_ids, after_ids = (
            {pole["label"]: pole["id"] for pole in run.get("poles", [])} for run in (before, after)
        )
        print(before_ids, after_ids, after.get("warnings"), sep="\n")
        return bool(after_ids) and before_ids != after_ids


run_case(detect_fault)

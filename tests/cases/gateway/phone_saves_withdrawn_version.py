#!/usr/bin/python3 -B
"""EXP1: a repeated `get` on a phone takes a withdrawn version for an expired one, and saves it.

The version is withdrawn while the phone is off, and its retention period then passes.
Expected: the new file lacks it. --control withdraws nothing, and expects both versions.
"""
from gateway_harness import Site, run_script
from phone_feed import NODES, repeat_download


def run_scenario(checkout, is_control):
    with Site(checkout, NODES) as site:

        def withdraw_version(name):
            if not is_control:
                site.check_cli("camera", "withdraw", name)

        result = repeat_download(checkout, site, withdraw_version)
        return result != (0, 10 if is_control else 4) and f"status and duration: {result}"


run_script(run_scenario)

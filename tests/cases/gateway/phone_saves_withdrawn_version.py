#!/usr/bin/python3 -B
"""EXP1: a repeated `get` on a phone takes a withdrawn version for an expired one, and saves it.

The version is withdrawn while the phone is off, and its retention period then passes.
Expected: the new file lacks it. --control withdraws nothing, and expects both versions.
"""
from harness.case import run_case
from harness.sites.gateway import GatewaySite
from phone_feed import NODES, repeat_download


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, NODES) as site:

        def withdraw_version(name):
            if not is_control:
                site.run_checked("camera", "withdraw", name)

        result = repeat_download(checkout, site, withdraw_version)
        return result != (0, 10 if is_control else 4) and f"status and duration: {result}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""EXP1: a repeated `get` on a phone saves a post-cutoff version whose retention period has passed.

Its key is revoked while the phone is off. Expected: the new file lacks it.
--control revokes nothing, and expects both versions.
"""
import time

from harness.case import run_case
from harness.sites.gateway import GatewaySite
from phone_feed import NODES, repeat_download


def detect_fault(checkout, is_control):
    cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 5))
    with GatewaySite(checkout, NODES) as site:

        def revoke_key(_):
            if not is_control:
                site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff)

        result = repeat_download(checkout, site, revoke_key)
        return result != (0, 10 if is_control else 4) and f"status and duration: {result}"


run_case(detect_fault)

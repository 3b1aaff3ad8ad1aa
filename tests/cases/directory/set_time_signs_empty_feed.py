#!/usr/bin/python3 -B
"""DIR15, B3: `set-time` must not sign a length that omits acknowledged segments.

A camera and its custodians p1-p3 are off when `set-time` ends the camera's key on p4. p1 and p2
then return. Trigger: p3 was stolen, and its key revoked. Control: its key is not revoked.
"""
import time
from harness.case import run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME, CUSTODIANS, SEGMENT_COUNT = "/h/live/main", ["p1", "p2", "p3"], 4


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["camera", *CUSTODIANS, "p4"], settings={"p4": "custody_mb=0"}
    ) as site:
        shorten_certificate("camera")
        site.start_nodes()
        feed = site.start_feed("camera", NAME)
        versioned_name = site.wait_for_acknowledgements("camera", NAME, SEGMENT_COUNT)["stream"][
            "versioned_name"
        ]
        feed.kill()
        site.stop_nodes("camera", *CUSTODIANS)
        time.sleep(5)
        if not is_control:
            site.run_checked("p4", "revoke", "keys/p3.cert")
        site.run_checked("p4", "set-time")
        site.start_nodes("p1", "p2")
        site.wait_for_neighbors("p4", 2)
        time.sleep(3)
        site.run_checked("p4", "set-time")
        time.sleep(2)
        site.run_cli("p1", "ls", "--all")
        site.run_cli("p1", "export", "--all", "--copy", "--timeout", 3, "-o", "archive")
        unserved = site.list_unserved_segments("p1", versioned_name, SEGMENT_COUNT)
        return (
            [f"the custodian p1 does not serve the acknowledged segments {unserved}"]
            if unserved
            else []
        )


run_case(detect_fault)

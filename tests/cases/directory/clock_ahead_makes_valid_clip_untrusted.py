#!/usr/bin/python3 -B
"""A clip that three poles acknowledged before its key expired becomes `untrusted`.

Trigger: its publisher's clock is a day ahead, and those poles are off while another passes the
expiry. Control: that clock is right.
"""
import os
import signal
import time
from pathlib import Path
from unittest import mock

from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

CUSTODIANS = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    clock_environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": "+0" if is_control else "+1d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with DirectorySite(checkout, ["crew", *CUSTODIANS, "p4"]) as site:
        shorten_certificate("crew")
        site.partition_nodes("p4")
        site.start_nodes(*CUSTODIANS, "p4")
        with mock.patch.dict(os.environ, clock_environment):
            site.start_nodes("crew")
        clip = site.publish_clip("crew", "/h/replay/goal")
        site.stop_nodes("crew", *CUSTODIANS, signal_number=signal.SIGTERM)
        site.run_checked("p4", "set-time")
        time.sleep(20)
        site.heal_partitions()
        site.start_nodes(*CUSTODIANS)
        require_condition(wait_until(lambda: clip in site.list_states("p4"), 30), "no sync")
        return [] if site.list_states("p4")[clip] == "active" else [f"{clip} is not served"]


run_case(detect_fault)

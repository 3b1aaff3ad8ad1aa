#!/usr/bin/python3 -B
"""A clip that three poles acknowledged before its key expired becomes `untrusted`.

Trigger: those poles are off while the rest of the site passes the expiry, and return with wall
clocks that have been reset. Control: their clocks are right.
"""
import os
import signal
import time
from pathlib import Path
from unittest import mock

from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 6)]
CUSTODIANS = POLES[:3]


def detect_fault(checkout, is_control):
    clock_environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": "+0" if is_control else "-10y",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with DirectorySite(
        checkout, ["crew", *POLES], [("crew", "p1"), *zip(POLES, POLES[1:])]
    ) as site:
        shorten_certificate("crew")
        site.start_nodes()
        site.partition_nodes("p4", "p5")
        clip = site.publish_clip("crew", "/h/replay/goal")
        site.stop_nodes("crew", *CUSTODIANS, signal_number=signal.SIGTERM)
        site.run_checked("p5", "set-time")
        time.sleep(25)
        site.heal_partitions()
        with mock.patch.dict(os.environ, clock_environment):
            site.start_nodes(*CUSTODIANS)
        site_time = site.get_status("p5")["site_time"]
        require_condition(
            wait_until(
                lambda: site.get_status("p1")["site_time"] == site_time
                and clip in site.list_states("p5"),
                60,
            ),
            "the partition did not heal",
        )
        time.sleep(5)
        states = {pole: site.list_states(pole)[clip] for pole in POLES}
        return [] if set(states.values()) == {"active"} else [f"the clip's states are {states}"]


run_case(detect_fault)

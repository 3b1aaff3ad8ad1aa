#!/usr/bin/python3 -B
"""DIR15: a clip that three poles acknowledged before its key expired must keep playing.

Trigger: those poles are cut off and then off while the rest of the site passes the expiry.
Control: they are only cut off.
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 6)]
CUSTODIANS = POLES[:3]


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", *POLES], [("crew", "p1"), *zip(POLES, POLES[1:])]
    ) as site:
        shorten_certificate("crew")
        site.start_nodes()
        site.partition_nodes("p4", "p5")
        clip = site.publish_clip("crew", "/h/replay/goal")
        site.stop_nodes("crew", *([] if is_control else CUSTODIANS), signal_number=signal.SIGTERM)
        site.run_checked("p5", "set-time")
        time.sleep(25)
        site.heal_partitions()
        if not is_control:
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

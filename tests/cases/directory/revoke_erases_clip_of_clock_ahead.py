#!/usr/bin/python3 -B
"""DIR13, DIR14: with silent poles, `revoke --keep-before --erase` trusts a clock that was ahead.

Trigger: three poles acknowledge a clip whose publisher's clock is an hour ahead, and go off. After
the cutoff the publisher reaches the other poles. Control: its clock is right.
Expected: the clip plays once the three poles are back.
"""
import signal
import time
from datetime import datetime, timezone

from clock_error import set_clock_error
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

CUSTODIANS, OTHER_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", *CUSTODIANS, *OTHER_POLES]) as site:
        site.start_nodes(*CUSTODIANS, *OTHER_POLES)
        with set_clock_error(0 if is_control else 3600):
            site.start_nodes("crew")
        site.wait_for_neighbors("p4", 6)
        time.sleep(3)
        site.partition_nodes(*OTHER_POLES)
        clip = site.publish_clip("crew", "/h/replay/early")
        time.sleep(4)
        cutoff = datetime.now(timezone.utc).isoformat()
        time.sleep(2)
        site.stop_nodes(*CUSTODIANS, signal_number=signal.SIGTERM)
        site.heal_partitions()
        require_condition(wait_until(lambda: site.list_states("p4"), 30), "p4 lacks the clip")
        site.stop_nodes("crew")
        site.run_checked(
            "p4", "revoke", "keys/crew.cert", "--keep-before", cutoff, "--erase", "--yes"
        )
        site.start_nodes(*CUSTODIANS)
        if not wait_until(lambda: site.list_states("p4") == {clip: "active"}, 20):
            return [f"the states are {site.list_states('p4')}"]
        return ["the kept clip is lost"] if site.list_unserved_segments("p4", clip, 1) else []


run_case(detect_fault)

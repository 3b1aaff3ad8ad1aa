#!/usr/bin/python3 -B
"""DIR13, DIR14: `revoke --keep-before --erase` must spare what silent poles had before the cutoff.

Trigger: three poles acknowledge a clip and go off. After the cutoff its publisher reaches the
other poles. Control: those poles are connected throughout. A later clip must be erased at
once in the control, and otherwise by a repeat once the poles are back.
"""
import signal
import time
from datetime import datetime, timezone

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

CUSTODIANS, OTHER_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", *CUSTODIANS, *OTHER_POLES]) as site:
        site.start_nodes()
        site.wait_for_neighbors("p4", 6)
        time.sleep(3)
        if not is_control:
            site.partition_nodes(*OTHER_POLES)
        early_clip = site.publish_clip("crew", "/h/replay/early")
        time.sleep(2)
        cutoff = datetime.now(timezone.utc).isoformat()
        time.sleep(2)
        if not is_control:
            site.stop_nodes(*CUSTODIANS, signal_number=signal.SIGTERM)
            site.heal_partitions()
        late_clip = site.publish_clip("crew", "/h/replay/late", seed=1)
        require_condition(wait_until(lambda: len(site.list_states("p4")) == 2), "p4 lacks a clip")
        site.stop_nodes("crew")
        erasure = ("revoke", "keys/crew.cert", "--keep-before", cutoff, "--erase", "--yes")
        site.run_checked("p4", *erasure)
        if not is_control:
            site.start_nodes(*CUSTODIANS)
            spared = {early_clip: "active", late_clip: "untrusted"}
            if not wait_until(lambda: site.list_states("p4") == spared, 20):
                return [f"the states with silent poles are {site.list_states('p4')}"]

            def do_all_poles_answer():
                reply = site.get_reply("p4", "take_inventory", name=None, timeout=3)
                return reply.get("result", {}).get("unreachable_pole_count") == 0

            require_condition(wait_until(do_all_poles_answer, 30), "poles are silent")
            site.run_checked("p4", *erasure)
        expected = {early_clip: "active", late_clip: "erased"}
        if not wait_until(lambda: site.list_states("p4") == expected, 20):
            return [f"the states are {site.list_states('p4')}"]
        return ["the kept clip is lost"] if site.list_unserved_segments("p4", early_clip, 1) else []


run_case(detect_fault)

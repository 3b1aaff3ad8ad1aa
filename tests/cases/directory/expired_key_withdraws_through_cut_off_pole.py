#!/usr/bin/python3 -B
"""A withdrawal that a cut-off pole accepts from an expired key must end when that pole rejoins.

Control: the withdrawal precedes the expiry, and must stay in force.
"""
import time

from harness.case import run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/replay/goal"
POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", *POLES]) as site:
        site.run_checked(None, "key", "publisher", "guest", "/h", is_quiet=True)
        shorten_certificate("guest")
        site.start_nodes()
        versioned_name = site.publish_clip("crew", NAME)
        site.partition_nodes("p3")
        steps = [("p1", "set-time"), ("p3", "withdraw", NAME, "--key", "keys/guest.key")]
        for step in reversed(steps) if is_control else steps:
            site.run_checked(*step)
            time.sleep(8)
        site.heal_partitions()
        site.wait_for_neighbors("p3", 3)
        expected_states = ["withdrawn" if is_control else "active"] * len(POLES)

        def list_pole_states():
            return [site.list_states(pole)[versioned_name] for pole in POLES]

        # The records of both sides have crossed by then.
        time.sleep(10)
        if wait_until(lambda: list_pole_states() == expected_states, 30, 1):
            return []
        return [f"expected {expected_states}, got {list_pole_states()}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""Runbook, "Sizing disks": poles that go off for over 60 s add copies that are never released.

Two custodians go off, and then the two that replace them. All return.
Expected: at most six poles pin the clip. --control restarts them within 60 s.
"""
from harness.case import require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = [f"p{index}" for index in range(8)]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        site.stop_nodes("crew")

        def list_holders():
            return [pole for pole in POLES if site.get_status(pole).get("custody_used_bytes")]

        stopped_poles = []
        for _ in range(2):
            poles = list_holders()[:2]
            site.stop_nodes(*poles)
            if is_control:
                site.start_nodes(*poles)
            else:
                stopped_poles += poles
            require_condition(wait_until(lambda: len(list_holders()) >= 3, 120), "three copies")
        if stopped_poles:
            site.start_nodes(*stopped_poles)
        return not wait_until(lambda: len(list_holders()) <= 6, 60)


run_case(detect_fault)

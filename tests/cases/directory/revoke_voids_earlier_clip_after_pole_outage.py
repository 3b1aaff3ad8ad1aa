#!/usr/bin/python3 -B
"""`revoke --keep-before T` must keep a clip that reached the poles before T. All clocks are right.

Trigger: all poles were off for 20 s after T, before the operator's daemon started.
Control: the poles stay on.
"""
import signal
import time
from harness.case import run_case
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "operator", *POLES]) as site:
        site.start_nodes("crew", *POLES)
        versioned_name = site.publish_clip("crew", "/h/replay/goal")
        time.sleep(10)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        if not is_control:
            site.stop_nodes(*POLES, signal_number=signal.SIGTERM)
        time.sleep(20)
        site.start_nodes("operator", *([] if is_control else POLES))
        time.sleep(3)
        for node in ("p1", "operator"):
            site.run_checked(node, "ls", "--all")
        site.run_checked("operator", "revoke", "keys/crew.cert", "--keep-before", cutoff)
        site.run_cli(
            "operator", "revoke", "keys/crew.cert", "--keep-before", cutoff, "--erase", "--yes"
        )
        time.sleep(2)
        state = site.list_states("p2")[versioned_name]
        return (
            []
            if state == "active"
            else [f"three poles held the clip 10 s before the cutoff, and it is {state}"]
        )


run_case(detect_fault)

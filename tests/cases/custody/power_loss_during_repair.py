#!/usr/bin/python3 -B
"""A custodian returns with an empty disk. In the middle of its repair it loses power and its
unsynced writes, and later all poles do. Each pole must then serve the whole clip alone.

This is a regression check. bench/custody/power_loss.py also interrupts a distant copy, which begins
only minutes after each start. --control has no power loss.
"""
from harness.case import run_case
from harness.disks import LoopDisk
from harness.sites.power_loss import PowerLossSite

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    # At this rate, the clip takes at least 20 s to cross a link.
    with PowerLossSite(checkout, ["crew", *POLES], link_mbps=8) as site:
        site.hand_over_clip(POLES, segment_count=100)
        site.stop_nodes("p1")
        site.disks["p1"].unmount_image()
        site.disks["p1"] = LoopDisk("p1")
        site.start_nodes("p1")
        site.interrupt_copy("p1", [] if is_control else [["p1"], POLES])
        site.stop_nodes(*POLES)
        return [fault for pole in POLES for fault in site.list_copy_faults(pole)]


run_case(detect_fault)

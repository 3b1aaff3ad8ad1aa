#!/usr/bin/python3 -B
"""EXP8: a spare that has run once gives status 3 after the site's restart, despite --spare-poles.

Expected: status 0 with the option. The status is 3 without it, because a spare that is off equals
a dead custodian, and 3 with it if a second pole is off. --control never starts the spare.
"""
import signal
import time

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive

NODES = ["crew", "p1", "p2", "p3", "p4"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, [*NODES, "p5"]) as site:
        site.start_nodes(*NODES)
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        if not is_control:
            site.start_nodes("p5")
            time.sleep(3)
            site.stop_nodes("p5")
        site.stop_nodes(*NODES, signal_number=signal.SIGTERM)
        site.start_nodes(*NODES)
        time.sleep(3)
        statuses = [export_archive(site, f"--spare-poles={count}")[0] for count in (0, 1)]
        site.stop_nodes(*NODES, signal_number=signal.SIGTERM)
        site.start_nodes(*NODES[:-1])
        statuses.append(export_archive(site, "--spare-poles=1")[0])
        return statuses != [3, 0, 3]


run_case(detect_fault)

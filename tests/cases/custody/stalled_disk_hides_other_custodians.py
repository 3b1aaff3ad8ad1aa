#!/usr/bin/python3 -B
"""B3, CUS10: a custodian whose reads stall blocks requests that two healthy custodians could
answer.
p5's shortest route to the publisher passes p1, and a second route passes p4 and p2. Reads of
video on p1 stall. Expected: p5 fetches the clip. --control kills p1 instead.
"""
import signal
import time

from harness.case import read_lines, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

LINKS = [
    ("crew", "p1"),
    ("crew", "p2"),
    ("crew", "p3"),
    ("p1", "p2"),
    ("p2", "p3"),
    ("p1", "p5"),
    ("p2", "p4"),
    ("p4", "p5"),
]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3", "p4", "p5"], LINKS) as site:
        site.start_nodes("crew", "p1", "p2", "p3")
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 10, amplitude=128),
            "--digests",
            "digests",
        )
        # The restart empties the cache of p1, as other traffic does on a real site.
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1", "p4", "p5")
        time.sleep(6)
        if is_control:
            site.stop_nodes("p1")
        else:
            site.inject_disk_fault("p1", "pread64", "delay_enter=150s", is_main_thread_exempt=True)
        time.sleep(10)
        return site.fetch_digests("p5", "/h/clip", timeout_s=40) != read_lines("digests")


run_case(detect_fault)

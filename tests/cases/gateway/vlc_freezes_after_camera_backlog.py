#!/usr/bin/python3 -B
"""VLC follows a live playlist while the camera's daemon is down for 24 s. It must then play on.

--control has an outage of 1 s. AREA: gateway.
"""
import itertools
import os
import re
import subprocess
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"
OUTAGE_S = 24
MAX_FREEZE_S = 10
VLC_OPTIONS = (
    "-I rc --ignore-config --no-metadata-network-access --avcodec-hw none"
    " --vout vdummy --aout adummy"
)


def count_decoded_frames(vlc):
    print("stats\nstatus", file=vlc.stdin, flush=True)
    report = ""
    while "( state" not in report:
        report += require_condition(vlc.stdout.readline(), "VLC has exited")
    return sum(map(int, re.findall(r"video decoded *: *(\d+)", report)))


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_camera("camera", FEED, create_grey_video("a.y4m", 2))
        site.wait_for_stream("p1", FEED, 4)
        vlc = site.spawn_process(
            ["vlc", *VLC_OPTIONS.split(), f"{site.get_gateway_url('p1')}/hls{FEED}/index.m3u8"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            user="nobody" if os.geteuid() == 0 else None,
        )
        require_condition(wait_until(lambda: count_decoded_frames(vlc) > 100, 30), "VLC is idle")
        site.stop_nodes("camera")
        time.sleep(1 if is_control else OUTAGE_S)
        site.start_nodes("camera")
        counts = []
        for _ in range(32):
            counts.append(count_decoded_frames(vlc))
            time.sleep(1)
        rates = [after - before for before, after in zip(counts, counts[1:])]
        log_event("decoded in each second after the daemon's return:", *rates)
        runs = itertools.groupby(rates, lambda rate: rate < 5)
        frozen_s = max((len(list(run)) for is_frozen, run in runs if is_frozen), default=0)
        return frozen_s > MAX_FREEZE_S and f"VLC decoded nothing for {frozen_s} s"


run_case(detect_fault)

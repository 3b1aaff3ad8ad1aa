#!/usr/bin/python3 -B
"""A backbone link that base layers fill admits more viewers, and those who were playing freeze.

A tunnel of 1.15 Mbit/s has room for three base layers of 300 kbit/s. Three phones behind it play
three streams, and then three more phones ask for three other streams. The first three may each
stall for at most 4 s. The scenario runs with clips, then with live feeds.
Usage: SCRIPT CHECKOUT [--control]. In the control the last three phones ask for nothing.
"""

import os
import time

from harness.case import require_condition, run_case
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, publish_stream
from harness.viewers import SessionRecorder

LINK_MBPS = float(os.environ.get("LINK_MBPS", 1.15))
LAYER_KBPS = [300]
MAX_STALL_S = 4


def check_admission(checkout, kind, newcomer_count):
    phones = [f"phone{index}" for index in range(3 + newcomer_count)]
    with ForwardingSite(
        checkout, ["camera", "pole1", "pole2", *phones], {"pole2": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole1")
        site.link_nodes("pole1", "pole2", mbps=LINK_MBPS)
        for phone in phones:
            site.link_nodes("pole2", phone)
        site.start_nodes()
        for phone in phones:
            if kind == "live":
                LiveFeed("camera", f"/h/{phone}", LAYER_KBPS)
            else:
                publish_stream("camera", f"/h/{phone}", 60, layer_kbps=LAYER_KBPS)
            site.wait_for_name(phone, f"/h/{phone}")
        time.sleep(8)
        viewers = []
        for index, phone in enumerate(phones):
            viewers.append(SessionRecorder(phone, f"/h/{phone}"))
            time.sleep(4 if index < 2 else 8)
            if index == 2:
                require_condition(
                    all(viewer.segments and viewer.compute_stall_s() < 1 for viewer in viewers),
                    "three viewers to play without a stall",
                )
        time.sleep(viewers[0].start_time + 60 - time.monotonic())
        for phone, viewer in zip(phones, viewers):
            print(
                f"{kind} {phone}: {len(viewer.segments)} segments, stalled for "
                f"{viewer.compute_stall_s():.1f} s, outcome={viewer.outcome}"
            )
        return all(
            viewer.compute_stall_s() <= MAX_STALL_S and not viewer.outcome for viewer in viewers[:3]
        )


def detect_fault(checkout, is_control):
    return not all(
        [check_admission(checkout, kind, 0 if is_control else 3) for kind in ("clip", "live")]
    )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A phone's broadcasts to other phones are not limited by sharing_kbps.

A phone with sharing_kbps = 200 holds a clip, and the pole is gone. Eight phones play the clip.
The holder may send at most its limit over 30 s, with headers and control messages, and
3% more for the bursts at both ends.
Usage: SCRIPT CHECKOUT [--control]. The control has one viewer, which is served by unicast.
"""

import os
import time

from harness.case import require_condition, run_case
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream
from harness.viewers import SessionRecorder

CLIP_NAME = "/h/replay/goal"
SHARING_KBPS = int(os.environ.get("SHARING_KBPS", 200))
VIEWER_COUNT = int(os.environ.get("VIEWER_COUNT", 8))
MEASUREMENT_S = 30


def detect_fault(checkout, is_control):
    viewer_nodes = [f"phone{index}" for index in range(1 if is_control else VIEWER_COUNT)]
    settings = {"holder": f"sharing_kbps = {SHARING_KBPS}"} | dict.fromkeys(
        viewer_nodes, "sharing_kbps = 0"
    )
    with ForwardingSite(checkout, ["camera", "pole", "holder", *viewer_nodes], settings) as site:
        backbone, access = Bridge(site, "mesh0"), Bridge(site, "wlan0")
        for node in ("camera", "pole"):
            backbone.add_node(node, "backbone")
        for node in ("pole", "holder", *viewer_nodes):
            access.add_node(node, "access")
        site.start_nodes("camera", "pole", "holder")
        publish_stream("camera", CLIP_NAME, 20)
        site.wait_for_name("holder", CLIP_NAME)
        site.run_checked("holder", "get", CLIP_NAME, "--raw", "output")
        site.stop_nodes("camera", "pole")
        site.start_nodes(*viewer_nodes)
        time.sleep(4)
        start_byte_count, start_time = access.read_sent_bytes("holder"), time.monotonic()
        viewers = [SessionRecorder(node, CLIP_NAME) for node in viewer_nodes]
        time.sleep(MEASUREMENT_S)
        sent_kbps = (
            8e-3
            * (access.read_sent_bytes("holder") - start_byte_count)
            / (time.monotonic() - start_time)
        )
        for viewer in viewers:
            print(viewer.format_history())
        require_condition(
            sent_kbps > SHARING_KBPS / 4,
            f"the holder to serve the clip, but it sent {sent_kbps:.0f} kbit/s",
        )
        print(
            f"{len(viewers)} viewers: the holder sent {sent_kbps:.0f} kbit/s with sharing_kbps ="
            f" {SHARING_KBPS}"
        )
        return sent_kbps > 1.03 * SHARING_KBPS


run_case(detect_fault)

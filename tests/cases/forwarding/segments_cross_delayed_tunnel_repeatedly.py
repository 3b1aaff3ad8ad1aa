#!/usr/bin/python3 -B
"""On a lossless tunnel with a round-trip time of 150 ms, each segment is sent about twice.

One session at an off-site relay plays a 40 s clip whose segments have 75 kB. The tunnel has
mbps = 10. At most 1.4 times the clip's size may cross it, as in tests/e2e/test_uplink.py.
Usage: SCRIPT CHECKOUT [--control]. The control's proxy adds no delay.
"""

import os
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream
from harness.viewers import SessionRecorder

CLIP_NAME = "/h/replay/goal"
SEGMENT_COUNT = 20
ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.15))
UPLINK_MBPS = float(os.environ.get("UPLINK_MBPS", 10))
LAYER_KBPS = [300, 450, 750, 1500][: int(os.environ.get("LAYER_COUNT", 1))]
MAX_TRAFFIC_RATIO = 1.4


def detect_fault(checkout, is_control):
    with ForwardingSite(
        checkout, ["camera", "pole", "pole-offsite"], {"pole-offsite": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole")
        uplink = site.link_nodes(
            "pole", "pole-offsite", mbps=UPLINK_MBPS, delay_s=0 if is_control else ROUND_TRIP_S / 2
        )
        site.start_nodes()
        publish_stream("camera", CLIP_NAME, SEGMENT_COUNT, layer_kbps=LAYER_KBPS)
        site.wait_for_name("pole-offsite", CLIP_NAME)
        require_condition(
            wait_until(lambda: site.has_route("pole-offsite", "camera"), 15),
            "a route to the camera",
        )
        time.sleep(3)
        start_byte_count = uplink.byte_counts[0]
        viewer = SessionRecorder("pole-offsite", CLIP_NAME)
        wait_until(lambda: viewer.outcome, 80)
        require_condition(
            len(viewer.segments) == SEGMENT_COUNT, f"the whole clip, got {viewer.format_history()}"
        )
        played_bytes = sum(250 * sum(LAYER_KBPS[: segment[3]]) for segment in viewer.segments)
        traffic_ratio = (uplink.byte_counts[0] - start_byte_count) / played_bytes
        print(f"{played_bytes} bytes played; {traffic_ratio:.2f} times as many crossed the tunnel")
        return traffic_ratio > MAX_TRAFFIC_RATIO


run_case(detect_fault)

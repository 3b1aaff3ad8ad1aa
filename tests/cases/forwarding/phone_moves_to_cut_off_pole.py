#!/usr/bin/python3 -B
"""A phone leaves a working pole for one without a backbone, because one clip is unavailable.

The phone plays a healthy feed through a working pole. It also requests a clip whose publisher is
gone before any pole took it. Expected: the feed does not stall. --control makes no such request.
Harness: tests/cases/forwarding.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, publish_stream
from harness.viewers import SessionRecorder

FEED_NAME, CLIP_NAME, LAYER_KBPS = "/h/live/main", "/h/replay/goal", [30, 45, 75, 150]


def detect_fault(checkout, is_control):
    poles = ["pole1", "pole2"]
    with ForwardingSite(
        checkout, ["camera1", "camera2", *poles, "phone"], dict.fromkeys(poles, "custody_mb = 0")
    ) as site:
        backbone, access = Bridge(site, "mesh0"), Bridge(site, "wlan0")
        for node in ("camera1", "camera2", *poles):
            backbone.add_node(node, "backbone")
        for node in (*poles, "phone"):
            access.add_node(node, "access")
        site.start_nodes()
        LiveFeed("camera1", FEED_NAME)
        publish_stream("camera2", CLIP_NAME, 4, layer_kbps=LAYER_KBPS)
        clip_name = site.wait_for_name("phone", CLIP_NAME)["versioned_name"]
        for pole in poles:
            site.wait_for_name(pole, CLIP_NAME)
        site.stop_nodes("camera2")
        site.wait_for_name("phone", FEED_NAME)
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 4, 30), "4 segments before the fault"
        )
        start_byte_counts = {pole: access.read_sent_bytes(pole) for pole in poles}
        time.sleep(4)
        unused_pole = min(
            poles, key=lambda pole: access.read_sent_bytes(pole) - start_byte_counts[pole]
        )
        backbone.run_in_node(unused_pole, "ip link set mesh0 down")
        time.sleep(8)
        start_time = time.monotonic()
        while time.monotonic() < start_time + 40:
            if not is_control:
                with ControlClient("phone") as client:
                    reply, _ = client.call_method(
                        "fetch_segment",
                        name=clip_name,
                        segment=0,
                        layer_count=1,
                        is_playback=False,
                        timeout=10,
                    )
                print(f"{time.monotonic() - viewer.start_time:.1f}s: clip", reply["error"]["code"])
            time.sleep(10)
        arrivals = [segment[0] for segment in viewer.segments if segment[0] > start_time - 3]
        arrivals.append(time.monotonic())
        longest_gap_s = max(later - earlier for earlier, later in zip(arrivals, arrivals[1:]))
        print(viewer.format_history(), f"\nlongest gap between segments: {longest_gap_s:.1f} s")
        return longest_gap_s >= 6


run_case(detect_fault)

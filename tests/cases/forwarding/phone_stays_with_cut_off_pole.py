#!/usr/bin/python3 -B
"""A phone that hears two poles stays with the one that has lost its backbone, and gets no video.

The session must resume within 45 s through the other pole.
Usage: SCRIPT CHECKOUT [--control]. In the control the pole that the phone does not use is cut off.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, publish_stream
from harness.viewers import SessionRecorder

FEED_NAME, CLIP_NAME = "/h/live/main", "/h/replay/goal"
RESUME_TIMEOUT_S = 45


def detect_fault(checkout, is_control):
    custodians, access_poles = ["pole1", "pole2", "pole3"], ["pole4", "pole5"]
    with ForwardingSite(
        checkout,
        ["camera", *custodians, *access_poles, "phone"],
        dict.fromkeys(access_poles, "custody_mb = 0"),
    ) as site:
        backbone, access = Bridge(site, "mesh0"), Bridge(site, "wlan0")
        for node in ("camera", *custodians, *access_poles):
            backbone.add_node(node, "backbone")
        for node in (*access_poles, "phone"):
            access.add_node(node, "access")
        site.start_nodes()
        LiveFeed("camera", FEED_NAME)
        publish_stream("camera", CLIP_NAME, 20)
        site.wait_for_name("phone", FEED_NAME)
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 6, 30), "6 segments before the fault"
        )
        start_byte_counts = {pole: access.read_sent_bytes(pole) for pole in access_poles}
        time.sleep(4)
        unused_pole, used_pole = sorted(
            access_poles, key=lambda pole: access.read_sent_bytes(pole) - start_byte_counts[pole]
        )
        backbone.run_in_node(unused_pole if is_control else used_pole, "ip link set mesh0 down")
        time.sleep(3)
        delivered_count = len(viewer.segments)
        has_resumed = wait_until(
            lambda: len(viewer.segments) >= delivered_count + 4, RESUME_TIMEOUT_S
        )
        print(
            f"last segment {time.monotonic() - viewer.segments[-1][0]:.0f} s ago,"
            f" outcome={viewer.outcome}"
        )
        download = site.run_cli("phone", "get", CLIP_NAME, "--raw", "output", "--timeout", "10s")
        print(
            f"get of a clip in custody: exit {download.returncode}",
            *download.errors.splitlines()[-1:],
        )
        if not has_resumed:
            site.stop_nodes(used_pole)
            require_condition(
                wait_until(lambda: len(viewer.segments) >= delivered_count + 4, 20),
                "the other pole to serve the phone once the cut-off one is dead",
            )
            print("the session resumed when the cut-off pole was killed")
        return not has_resumed


run_case(detect_fault)

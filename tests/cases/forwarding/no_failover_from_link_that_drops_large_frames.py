#!/usr/bin/python3 -B
"""A pole never leaves a neighbour whose statuses arrive but whose video does not.

pole3 reaches the camera through pole1 or pole2. The link in use begins to drop datagrams over 1,200
bytes, as after a change of the path MTU. The session must resume within 45 s by the other path.
Usage: SCRIPT CHECKOUT [--control]. In the control the link drops all datagrams.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
RESUME_TIMEOUT_S = 45


def detect_fault(checkout, is_control):
    relays = ["pole1", "pole2"]
    with ForwardingSite(
        checkout, ["camera", "pole0", *relays, "pole3"], {"pole3": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole0")
        links = []
        for relay in relays:
            site.link_nodes("pole0", relay)
            links.append(site.link_nodes(relay, "pole3", delay_s=0))
        site.start_nodes()
        LiveFeed("camera", FEED_NAME)
        site.wait_for_name("pole3", FEED_NAME)
        viewer = SessionRecorder("pole3", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 6, 30), "6 segments before the fault"
        )
        start_byte_counts = {link: link.byte_counts[0] for link in links}
        time.sleep(4)
        used_link = max(links, key=lambda link: link.byte_counts[0] - start_byte_counts[link])
        used_link.max_datagram_size = 0 if is_control else 1200
        delivered_count = len(viewer.segments)
        has_resumed = wait_until(
            lambda: len(viewer.segments) >= delivered_count + 4, RESUME_TIMEOUT_S
        )
        print(
            f"last segment {time.monotonic() - viewer.segments[-1][0]:.0f} s ago,"
            f" outcome={viewer.outcome}"
        )
        return not has_resumed


run_case(detect_fault)

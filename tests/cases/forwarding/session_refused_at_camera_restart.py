#!/usr/bin/python3 -B
"""A playing live session ends with `congestion` when its camera restarts behind a full link.

A tunnel of 1.15 Mbit/s has room for three base layers of 300 kbit/s, and three phones behind it
play three feeds. The publisher of the first feed restarts, which adds no load. Its viewer must go
on with the new version. AREA: forwarding.
Usage: SCRIPT CHECKOUT [--control]. The control has a tunnel of 20 Mbit/s.
"""

import time

from harness.case import require_condition, run_case
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

LAYER_KBPS = [300]


def detect_fault(checkout, is_control):
    phones = ["phone0", "phone1", "phone2"]
    with ForwardingSite(
        checkout, ["camera", "pole1", "pole2", *phones], {"pole2": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole1")
        site.link_nodes("pole1", "pole2", mbps=20 if is_control else 1.15)
        for phone in phones:
            site.link_nodes("pole2", phone)
        site.start_nodes()
        feeds = []
        for phone in phones:
            feeds.append(LiveFeed("camera", f"/h/{phone}", LAYER_KBPS))
            site.wait_for_name(phone, f"/h/{phone}")
        time.sleep(8)
        viewers = []
        for phone in phones:
            viewers.append(SessionRecorder(phone, f"/h/{phone}"))
            time.sleep(4)
        time.sleep(6)
        require_condition(
            all(len(viewer.segments) >= 3 and not viewer.outcome for viewer in viewers),
            "three viewers to play",
        )
        feeds[0].finish_feed()
        LiveFeed("camera", "/h/phone0", LAYER_KBPS)
        time.sleep(24)
        for phone, viewer in zip(phones, viewers):
            print(phone, viewer.format_history())
        versions = {version for _, version, _, _ in viewers[0].segments}
        return len(versions) != 2 or bool(viewers[0].outcome)


run_case(detect_fault)

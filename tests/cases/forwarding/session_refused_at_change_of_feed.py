#!/usr/bin/python3 -B
"""A viewer behind a full link who changes feeds is refused for the load of its own previous feed.

The tunnel has room for one base layer. The second session must play within 15 s.
Usage: SCRIPT CHECKOUT [--control]. The control has a tunnel of 20 Mbit/s.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder


def detect_fault(checkout, is_control):
    with ForwardingSite(
        checkout, ["camera", "pole1", "pole2", "phone"], {"pole2": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole1")
        site.link_nodes("pole1", "pole2", mbps=20 if is_control else 0.6)
        site.link_nodes("pole2", "phone")
        site.start_nodes()
        for name in ("/h/first", "/h/second"):
            LiveFeed("camera", name, [300])
            site.wait_for_name("phone", name)
        time.sleep(6)
        first = SessionRecorder("phone", "/h/first")
        require_condition(
            wait_until(lambda: len(first.segments) >= 3, 30), "the first feed to play"
        )
        first.close_session()
        second = SessionRecorder("phone", "/h/second")
        wait_until(lambda: second.segments or second.outcome, 15)
        print(second.format_history())
        return not second.segments


run_case(detect_fault)

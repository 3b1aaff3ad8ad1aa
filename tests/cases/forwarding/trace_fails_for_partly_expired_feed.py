#!/usr/bin/python3 -B
"""`ridgecast trace` exits 1 for an ended feed that plays, once its segment 0 has expired.

Usage: SCRIPT CHECKOUT [--control]. The control has a retention of one hour.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole"]) as site:
        site.link_nodes("camera", "pole")
        site.start_nodes()
        feed = LiveFeed("camera", FEED_NAME, retention_s=3600 if is_control else 30)
        time.sleep(45)
        feed.finish_feed()
        require_condition(
            wait_until(lambda: site.wait_for_name("pole", FEED_NAME)["segment_count"], 15),
            "an ended feed",
        )
        trace = site.run_cli("pole", "trace", FEED_NAME)
        viewer = SessionRecorder("pole", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 3, 15), "a session to play the feed"
        )
        print(
            f"trace exited with {trace.returncode}:\n{trace.output}a session afterwards:"
            f" {viewer.format_history()}"
        )
        return trace.returncode != 0


run_case(detect_fault)

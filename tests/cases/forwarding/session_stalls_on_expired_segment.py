#!/usr/bin/python3 -B
"""A session of an ended feed never skips a segment that expired during an outage.

A 70 s feed with a retention of 70 s has ended, and a phone plays it from its first unexpired
segment. The phone's link is down for 24 s. Afterwards the session must resume or end within 15 s,
since the feed's last segment can still be fetched.
Usage: SCRIPT CHECKOUT [--control]. The control has the same outage and a retention of one hour.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
FEED_DURATION_S = 70
OUTAGE_S = 24
RESUME_TIMEOUT_S = 15


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole", "phone"]) as site:
        site.link_nodes("camera", "pole")
        access_link = site.link_nodes("pole", "phone", delay_s=0)
        site.start_nodes()
        feed = LiveFeed("camera", FEED_NAME, retention_s=3600 if is_control else FEED_DURATION_S)
        time.sleep(FEED_DURATION_S)
        feed.finish_feed()
        time.sleep(2)
        segment_count = require_condition(
            site.wait_for_name("phone", FEED_NAME)["segment_count"], "an ended feed"
        )
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 3, 15), "3 segments before the outage"
        )
        access_link.is_blocked = [True, True]
        time.sleep(OUTAGE_S)
        access_link.is_blocked = [False, False]
        delivered_count = len(viewer.segments)
        has_progress = wait_until(
            lambda: len(viewer.segments) > delivered_count or viewer.outcome, RESUME_TIMEOUT_S
        )
        print(f"after {time.monotonic() - viewer.start_time:.0f} s: {viewer.format_history()}")
        with ControlClient("phone") as client:
            for number in (viewer.segments[delivered_count - 1][2] + 1, segment_count - 1):
                reply, layers = client.call_method(
                    "fetch_segment",
                    name=FEED_NAME,
                    segment=number,
                    layer_count=1,
                    is_playback=True,
                    timeout=5,
                )
                print(f"fetch_segment {number}: {reply}, {len(layers)} layers")
        require_condition(layers, "the feed's last segment to be retrievable")
        return not has_progress


run_case(detect_fault)

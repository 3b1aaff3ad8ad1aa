#!/usr/bin/python3 -B
"""A live session delivers a segment of one version twice when it returns to that version.

The first camera loses power, a second one takes the name, and its key is revoked. Within each
version, the session's segment numbers must rise. AREA: forwarding.
Usage: SCRIPT CHECKOUT [--control]. In the control the first camera keeps running.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera1", "camera2", "pole", "pole2", "pole3"]) as site:
        site.link_nodes("pole", "pole2")
        site.link_nodes("pole", "pole3")
        site.link_nodes("camera1", "pole")
        site.link_nodes("camera2", "pole")
        site.start_nodes()
        LiveFeed("camera1", "/h/live", [300])
        site.wait_for_name("pole", "/h/live")
        viewer = SessionRecorder("pole", "/h/live")
        require_condition(wait_until(lambda: len(viewer.segments) >= 5, 30), "5 segments")
        if not is_control:
            site.stop_nodes("camera1")
        time.sleep(5)
        LiveFeed("camera2", "/h/live", [300])
        first_version = viewer.segments[0][1]
        require_condition(
            wait_until(lambda: viewer.segments[-1][1] != first_version, 15), "the second version"
        )
        time.sleep(8)
        site.run_checked("pole", "revoke", "keys/camera2.cert")
        time.sleep(10)
        print(viewer.format_history())
        numbers = [number for _, version, number, _ in viewer.segments if version == first_version]
        print("segments of the first version:", numbers)
        return numbers != sorted(set(numbers))


run_case(detect_fault)

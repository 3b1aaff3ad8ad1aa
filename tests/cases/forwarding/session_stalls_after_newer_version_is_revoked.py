#!/usr/bin/python3 -B
"""A session that followed a stolen key's version of a feed stalls for good once that key is
revoked.
The real camera keeps publishing, and the name means its version again. The session must resume
within 45 s of that.
Usage: SCRIPT CHECKOUT [--control]. In the control the second camera is killed and no key is
revoked.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
RESUME_TIMEOUT_S = 45


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "camera-stolen", "pole", "phone"]) as site:
        for node in ("camera", "camera-stolen", "phone"):
            site.link_nodes("pole", node)
        site.start_nodes()
        LiveFeed("camera", FEED_NAME)
        first_version = site.wait_for_name("phone", FEED_NAME)["version"]
        viewers = {node: SessionRecorder(node, FEED_NAME) for node in ("pole", "phone")}
        time.sleep(8)
        LiveFeed("camera-stolen", FEED_NAME)
        for viewer in viewers.values():
            require_condition(
                wait_until(lambda: viewer.segments and viewer.segments[-1][1] > first_version, 20),
                "the session to follow the later camera",
            )
        stolen_version = viewers["pole"].segments[-1][1]
        if is_control:
            site.stop_nodes("camera-stolen")
        else:
            site.run_checked("pole", "revoke", "keys/camera-stolen.cert")
        require_condition(
            wait_until(
                lambda: site.wait_for_name("pole", FEED_NAME)["version"] != stolen_version, 60, 1
            ),
            "the name to mean the real camera's feed again",
        )

        def has_left_stolen_version(viewer):
            return viewer.segments[-1][1] != stolen_version and not viewer.outcome

        is_correct = wait_until(
            lambda: all(map(has_left_stolen_version, viewers.values())), RESUME_TIMEOUT_S
        )
        for node, viewer in viewers.items():
            print(
                f"{node}: last segment {time.monotonic() - viewer.segments[-1][0]:.0f} s ago, "
                f"outcome={viewer.outcome}"
            )
        new_viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(wait_until(lambda: new_viewer.segments, 15), "a new session to play")
        print(f"a new session: {new_viewer.format_history()}")
        return not is_correct


run_case(detect_fault)

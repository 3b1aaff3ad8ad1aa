#!/usr/bin/python3 -B
"""PUB5, PUB7, DIR12: after a camera gets a new key, `publish` fails and its old version never ends.

Trigger: the daemon restarts with a new key for the same prefix, as the `key_expiry` alert asks,
while `publish --live` runs. The old key is still valid.
Expected: Ctrl-C gives status 0, because all segments are in custody, and the old version ends.
Control: the daemon restarts with the same key.
"""
import os
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        old_stream = site.wait_for_acknowledgements("camera", NAME, 3)["stream"]
        site.run_checked(None, "key", "publisher", "camera-2", "/h", is_quiet=True)
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        for suffix in () if is_control else ("key", "cert"):
            os.replace(f"keys/camera-2.{suffix}", f"keys/camera.{suffix}")
        site.start_nodes("camera")
        require_condition(wait_until(lambda: len(site.list_states("p1")) == 2), "no new version")
        site.wait_for_acknowledgements("camera", NAME, 3)
        publisher.send_signal(signal.SIGINT)
        violations = []
        if site.finish_cli(publisher).returncode != 0:
            violations.append(f"publish exited with {publisher.returncode}; expected 0")

        def has_ended():
            reply = site.get_reply(
                "p1", "resolve_name", name=old_stream["versioned_name"], timeout=3
            )
            return reply["result"]["segment_count"] is not None

        if not wait_until(has_ended, 50, 1):
            violations.append(f"{old_stream['versioned_name']} is still running after 50 s")
        return violations


run_case(detect_fault)

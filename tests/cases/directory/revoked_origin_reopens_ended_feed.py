#!/usr/bin/python3 -B
"""DIR12, COR11: revoking a dead pole turns a feed that has ended into a running one, for good.

Trigger: a feed is published through a pole with --key. The pole loses power, restarts and ends the
feed. It later dies, and the operator revokes its key, as the manual says.
Expected: the feed, whose own key is valid, keeps its length, and a session plays to its end.
Control: the operator revokes another dead pole.
"""
import time

from feed_end_checks import does_session_end
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["p1", "p2", "p3", "p4", "p5"]) as site:
        site.run_checked(None, "key", "publisher", "camera", "/h", is_quiet=True)
        site.start_nodes()
        publisher = site.start_feed("p1", FEED, "--key", "keys/camera.key")
        site.wait_for_acknowledgements("p1", FEED, 3)
        publisher.kill()
        site.stop_nodes("p1")
        site.start_nodes("p1")

        def get_length():
            reply = site.get_reply("p2", "resolve_name", name=FEED, timeout=3)
            return reply["result"]["segment_count"]

        length = require_condition(wait_until(get_length, 50), "the daemon did not end the feed")
        dead_pole = "p5" if is_control else "p1"
        site.stop_nodes(dead_pole)
        site.run_checked("p2", "revoke", f"keys/{dead_pole}.cert")
        time.sleep(2)
        violations = (
            [] if does_session_end("p3", FEED, 20) else ["a session did not end within 20 s"]
        )
        site.run_cli("p2", "ls")
        if (new_length := get_length()) != length:
            violations.append(f"segment_count was {length}, and is {new_length} after `revoke`")
        return violations


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR12: a daemon that returns with a new key never ends a feed that was signed with --key.

Trigger: a feed is published through a pole with --key. The pole loses power, and returns with its
disk and a new key.
Expected: "Its daemon ends the feed 30 s after it starts again, also if the feed ... was signed with
--key, or the daemon has a new key" (lifecycle.md).
Control: the pole keeps its key.
"""
import os

from harness.case import run_case, wait_until
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["p1", "p2", "p3", "p4"]) as site:
        site.run_checked(None, "key", "publisher", "camera", "/h", is_quiet=True)
        site.start_nodes()
        publisher = site.start_feed("p1", FEED, "--key", "keys/camera.key")
        site.wait_for_acknowledgements("p1", FEED, 2)
        publisher.kill()
        site.stop_nodes("p1")
        if not is_control:
            os.remove("keys/p1.key")
            os.remove("keys/p1.cert")
            site.run_checked(None, "key", "pole", "p1", is_quiet=True)
        site.start_nodes("p1")

        def get_length():
            reply = site.get_reply("p2", "resolve_name", name=FEED, timeout=3)
            return reply["result"]["segment_count"]

        if wait_until(get_length, 65):
            return []
        site.run_cli("p2", "ls")
        return ["the feed is still running 65 s after its daemon started again"]


run_case(detect_fault)

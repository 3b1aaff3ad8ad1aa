#!/usr/bin/python3 -B
"""DIR15, COR11: a feed whose key expired while poles were off never ends for a session, also when
all poles are back.

Trigger: three poles that hold nothing of a dead camera's feed are off when `set-time` ends its key.
They return.
Expected: a session ends after the last stored segment. Known bugs allow too high a length only
"while three poles are silent".
Control: the poles return before `set-time`.
"""
import time

from feed_end_checks import does_session_end
from harness.case import run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    poles = ["p1", "p2", "p3", "p4", "p5", "p6"]
    with DirectorySite(checkout, ["camera", *poles]) as site:
        shorten_certificate("camera")
        site.start_nodes()
        site.wait_for_neighbors("p1", 6)
        time.sleep(2)
        site.stop_nodes(*poles[3:])
        publisher = site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 3)
        publisher.kill()
        site.stop_nodes("camera")
        if is_control:
            site.start_nodes(*poles[3:])
            time.sleep(3)
        site.run_checked("p1", "set-time")
        if not is_control:
            site.start_nodes(*poles[3:])
        time.sleep(10)
        if does_session_end("p3", FEED, 40):
            return []
        stream = site.get_reply("p2", "resolve_name", name=FEED, timeout=3)["result"]
        inventory = site.get_reply("p2", "take_inventory", name=FEED, timeout=5)["result"]
        return [f"no end within 40 s; segment_count is {stream['segment_count']}; {inventory}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page says "Nothing is published under this name yet" for good, while the name's feed runs.

`publish --live --retention 16` is killed. A viewer opens the stage once its segments have expired,
and the daemon then ends the feed. The camera publishes again. --control has no retention period.
AREA: gateway.
"""
import time

from harness.case import log_event, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        options = [] if is_control else ["--retention", "16"]
        path = create_grey_video("a.y4m", 2)
        publish = site.start_camera("camera", FEED, path, *options)
        first = site.wait_for_stream("p1", FEED, 4)
        publish.kill()
        time.sleep(25)
        page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
        time.sleep(2)
        log_event("while the camera is off:", page.get_player())
        time.sleep(10)
        log_event("after the feed's end:", page.get_player())
        site.start_camera("camera", FEED, path, *options)
        site.wait_for_stream("p1", FEED, 3, [first["id"]])
        is_playing = wait_until(lambda: page.get_player()["phase"] == "playing", 25)
        log_event(
            [
                (item.get("type"), item.get("code"))
                for item in page.list_text_messages()
                if item.get("type") in ("end", "error", "stream")
            ]
        )
        return not is_playing and f"the feed has run for 30 s, and the page has {page.get_player()}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A tap on "Go live" restarts a feed from 0:00 if it has ended during the viewer's pause.

--control leaves the camera on.
"""
import signal
import time

from harness.case import run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_grey_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 6)
        page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
        page.wait_for_phase("playing")
        page.click_element("[aria-label=Pause]")
        time.sleep(16)
        if not is_control:
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
        time.sleep(3)
        page.click_element("[aria-label='Return to live']")
        key, text = ("label", "LIVE") if is_control else ("overlay", "This live feed has ended")
        if not wait_until(lambda: text in page.get_player()[key], 12):
            return f"expected {text!r}; the player is {page.get_player()}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page that seeks to the live end while paused labels old video LIVE when it resumes 25 s later.

--control leaves out the seek.
"""
import time

from harness.case import log_event, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
MAX_DELAY_S = 15


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        site.start_camera("c", FEED, create_grey_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 5)
        page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
        page.wait_for_phase("playing")
        page.click_element("[aria-label=Pause]")
        page.wait_for_phase("paused")
        time.sleep(4)
        if not is_control:
            page.drag_seek_bar(10_000)
        time.sleep(25)
        page.click_element("[aria-label=Play]")
        page.wait_for_phase("playing")
        player = page.get_player()
        delay_s = site.describe_stream("p3", FEED)["live_position"] - player["position"]
        log_event(player, f"{delay_s:.0f} s behind")
        if delay_s > MAX_DELAY_S and "Go live" not in player["label"]:
            return f"the label is {player['label']!r} over video that is {delay_s:.0f} s old"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page that has paused a feed freezes at its end, after a spare camera replaces one that lost
power.

Three poles that hold none of the feed are off. --control leaves them on. AREA: gateway.
"""
import time

from harness.case import log_event, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    nodes = ["c", "spare", "p1", "p2", "p3", "p4", "p5", "p6"]
    with GatewaySite(checkout, nodes) as site, Page(site) as page:
        site.start_nodes()
        time.sleep(5)
        if not is_control:
            site.stop_nodes("p4", "p5", "p6")
        camera = site.start_camera("c", FEED, create_grey_video("a.y4m", 4, luma=40))
        first_id = site.wait_for_stream("p1", FEED, 4)["id"]
        page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
        page.wait_for_phase("playing")
        page.evaluate_script("document.querySelector('video').pause()")
        page.wait_for_phase("paused")
        page.evaluate_script("document.querySelector('video').play()")
        page.wait_for_phase("playing")
        site.stop_nodes("c")
        camera.kill()
        site.start_camera("spare", FEED, create_grey_video("b.y4m", 4, luma=200))
        site.wait_for_stream("p1", FEED, 1, [first_id])
        has_moved = wait_until(lambda: (page.get_player()["luma"] or 0) > 128, 75, 1)
        log_event(page.get_player())
        if not has_moved:
            return f"75 s after the spare camera began, the player is {page.get_player()}"


run_case(detect_fault)

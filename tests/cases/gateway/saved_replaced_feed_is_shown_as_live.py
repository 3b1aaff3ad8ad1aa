#!/usr/bin/python3 -B
"""GW11: the saved card of a replaced feed whose camera lost power opens as a running feed.

The first opening shows "0:03 / 0:20". Expected: the same when the card opens it again.
AREA: gateway. --control stops the first `publish` with SIGINT.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p1", FEED, 12)
        if is_control:
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
        camera.kill()
        site.stop_nodes("camera")
        site.start_camera("spare", FEED, path)
        site.wait_for_stream("p1", FEED, 4, excluded_ids=[first["id"]])
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{first['versioned_name']}")
            page.wait_for_phase("playing")
            time.sleep(2)
            log_event(page.get_player())
            page.evaluate_script("location.hash = ''")
            time.sleep(1)
            require_condition(page.list_saved_cards(), "the page has no saved card")
            page.click_element(".saved .card")
            labels = []
            for _ in range(8):
                time.sleep(4)
                log_event(player := page.get_player())
                labels.append(player["label"] or "")
        if any("live" in label.lower() for label in labels):
            return f"the position labels were {labels}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A tap on a feed under "Saved on this phone" can play another version, live.
The saved version's camera has lost power, and a spare camera has taken over the name. It is a
race between the pole and IndexedDB, so the script taps up to 20 times. --control ends the first
feed with SIGINT.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.viewers import ChannelViewer

FEED = "/h/live/main"
TAP_COUNT = 20


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_grey_video("first.y4m", 10, luma=40))
        saved_stream = site.wait_for_stream("p3", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(10)
            page.evaluate_script("location.hash = ''")
            if is_control:
                camera.send_signal(signal.SIGINT)
                camera.wait(30)
            site.stop_nodes("c")
            site.start_camera("spare", FEED, create_grey_video("second.y4m", 10, luma=200))
            site.wait_for_stream("p3", FEED, 4, [saved_stream["id"]])
            # Another viewer of the stage keeps its newest segments in the pole's cache.
            ChannelViewer(site, "p3", FEED)
            card_script = (
                "document.querySelector('.saved"
                f" .card[href=\"#{saved_stream['versioned_name']}\"]')"
            )
            wrong_count = 0
            for _ in range(TAP_COUNT):
                time.sleep(0.7)
                page.evaluate_script(f"{card_script}.click()")
                time.sleep(0.3)
                page.wait_for_phase("playing")
                luma = require_condition(
                    wait_until(lambda: page.get_player()["luma"], 5), "no picture"
                )
                wrong_count += luma > 128
                page.evaluate_script("location.hash = ''")
        log_event(f"{wrong_count} of {TAP_COUNT} taps played the spare camera")
        if wrong_count:
            return (
                f"{wrong_count} of {TAP_COUNT} taps on {saved_stream['versioned_name']} played"
                " another version"
            )


run_case(detect_fault)

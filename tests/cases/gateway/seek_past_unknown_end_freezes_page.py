#!/usr/bin/python3 -B
"""A page that seeks past the end of a restarted camera's old version freezes for good.

The page is paused when `publish` is stopped and started again, so its seek bar keeps growing. The
viewer drags it to 80% and presses Play. The page must move to the running version.
AREA: gateway. --control drags to 2 s before the end of the old version.
"""
import signal
import time

from harness.case import log_event, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera("camera", FEED, create_grey_video("a.y4m", 4, luma=60))
        first = site.wait_for_stream("p1", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
            page.wait_for_phase("playing")
            page.click_element("[aria-label=Pause]")
            time.sleep(8)
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
            site.start_camera("camera", FEED, create_grey_video("b.y4m", 4, luma=200))
            time.sleep(20)
            duration = site.describe_stream("p1", first["versioned_name"])["duration"]
            seek_limit = float(page.evaluate_script("document.querySelector('.seek-bar').max"))
            log_event(f"the old version has {duration} s, and the seek bar {seek_limit:.1f} s")
            page.drag_seek_bar(duration - 2 if is_control else 0.8 * seek_limit)
            time.sleep(1)
            page.click_element("[aria-label=Play]")

            def is_playing_new_version():
                player = page.get_player()
                return player["phase"] == "playing" and (player["luma"] or 0) > 128

            is_correct = wait_until(is_playing_new_version, 30)
            player = page.get_player()
            log_event(page.list_text_messages()[-3:])
        return not is_correct and f"30 s after Play the page shows {player}"


run_case(detect_fault)

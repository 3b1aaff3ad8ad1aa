#!/usr/bin/python3 -B
"""A tap on "Go live" hangs the decoder if the name's newest version is another one, and has ended.

The page is paused while the camera restarts and the show ends. "Go live" must show the end of the
feed. AREA: gateway. --control leaves out the restart.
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
        path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("camera", FEED, path)
        site.wait_for_stream("p1", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
            page.wait_for_phase("playing")
            page.click_element("[aria-label=Pause]")
            time.sleep(8)
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
            if not is_control:
                site.start_camera("camera", FEED, path, "--duration", "7").wait(30)
            time.sleep(3)
            page.click_element("[aria-label^=Return]")
            states = []

            def has_ended():
                player = page.get_player()
                if states[-1:] != [(player["phase"], player.get("overlay"))]:
                    states.append((player["phase"], player.get("overlay")))
                    log_event(player)
                return player["phase"] == "ended"

            is_correct = wait_until(has_ended, 7)
            wait_until(has_ended, 25)
        return not is_correct and f"7 s after 'Go live' the feed has not ended; last: {states[-1]}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A tap on "Go live" restarts a feed from 0:00 if it has ended during the viewer's pause.

--control leaves the camera on.
"""
import signal
import time

from gateway_harness import Page, Site, create_video, run_script, wait_until

FEED = "/h/live/main"


def run_scenario(checkout, is_control):
    with Site(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 6)
        page.call_method("goto", f"{site.get_url('p3')}/#{FEED}")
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


run_script(run_scenario)

#!/usr/bin/python3 -B
"""A paused page that seeks is never told that its feed was ended by the camera's daemon.

The camera loses power while the page is paused. Its daemon returns and ends the feed, which raises
no revision. After a seek the page must show a recording, and "Back 10 seconds" must go back.
AREA: gateway. --control ends the feed with SIGINT to `publish` instead.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera("camera", FEED, create_grey_video("a.y4m", 4))
        site.wait_for_stream("p1", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
            page.wait_for_phase("playing")
            page.click_element("[aria-label=Pause]")
            site.wait_for_stream("p1", FEED, 14)
            if is_control:
                camera.send_signal(signal.SIGINT)
            else:
                camera.kill()
                site.stop_nodes("camera")
                site.start_nodes("camera")
            require_condition(
                wait_until(lambda: site.describe_stream("p1", FEED).get("segment_count"), 50),
                "the feed has not ended",
            )
            time.sleep(2)
            page.drag_seek_bar(10)
            time.sleep(1)
            page.click_element("[aria-label=Play]")
            time.sleep(3)
            before = page.get_player()
            seek_limit = page.evaluate_script("document.querySelector('.seek-bar').max")
            page.click_element("[aria-label^=Back]")
            time.sleep(2)
            after = page.get_player()
            log_event(before, f"seek bar limit: {seek_limit}", after)
        if after["position"] > before["position"] or "live" in before["label"]:
            return (
                f"the ended feed has the label {before['label']!r} and a seek bar of {seek_limit}"
                f" s; 'Back 10 seconds' went from {before['position']} to {after['position']} s"
            )


run_case(detect_fault)

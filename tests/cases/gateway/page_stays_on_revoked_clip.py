#!/usr/bin/python3 -B
"""A live page does not return to the running camera when the key that replaced it is revoked.

A second key publishes a clip under the stage's name. The page moves to it and reaches its end. The
key is revoked, so the name means the first camera's running feed again.
AREA: gateway. --control publishes a feed instead of a clip.
"""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "intruder", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_camera("camera", FEED, create_grey_video("a.y4m", 4, luma=60))
        genuine = site.wait_for_stream("p1", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
            page.wait_for_phase("playing")
            publish = site.start_camera if is_control else site.publish_file
            publish("intruder", FEED, create_grey_video("b.y4m", 4, luma=200))
            require_condition(
                wait_until(lambda: (page.get_player()["luma"] or 0) > 128, 30),
                "the page has not moved to the second version",
            )
            time.sleep(7)
            site.run_checked("p2", "revoke", "keys/intruder.cert")

            def has_returned():
                player = page.get_player()
                return player["phase"] == "playing" and (player["luma"] or 255) < 128

            is_correct = wait_until(has_returned, 30)
            require_condition(
                site.describe_stream("p1", FEED).get("id") == genuine["id"],
                "the name does not mean the first camera's feed",
            )
            player = page.get_player()
            log_event(player)
        return not is_correct and f"30 s after the revocation the page shows {player}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page never gets `end` for a feed that the expiry of its key has ended.

`ridgecast key` issues keys for a day or more, so tests/e2e/certificates.py signs the camera's
certificate again with a validity that the next `set-time` ends.
--control ends the feed with SIGINT instead.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
END_TIMEOUT_S = 60


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        shorten_certificate("c")
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_grey_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(6)
            if is_control:
                camera.send_signal(signal.SIGINT)
            else:
                log_event(site.run_checked("p3", "set-time").output.strip())
            log_event("publish exited with", camera.wait(60))
            segment_count = require_condition(
                wait_until(lambda: site.describe_stream("p3", FEED).get("segment_count"), 30),
                "the pole lists the feed as running",
            )
            wait_until(lambda: page.get_player()["phase"] == "ended", END_TIMEOUT_S)
            player = page.get_player()
            messages = [entry for entry in page.list_text_messages() if not entry["isSent"]]
            log_event(player, [(entry["type"], entry.get("number")) for entry in messages[-5:]])
        if player["phase"] != "ended":
            return (
                f"{END_TIMEOUT_S} s after the pole listed the feed as ended with {segment_count} "
                f"segments, the page shows {player['overlay']!r}"
            )


run_case(detect_fault)

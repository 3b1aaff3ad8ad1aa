#!/usr/bin/python3 -B
"""A live viewer whose link is down while the camera restarts resumes in the old version, a
minute late.
The restart is Ctrl-C and a new `publish`. The viewer never pauses or rewinds.
--control has the same 60 s outage and no restart.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
OUTAGE_DURATION_S = 60
RESUME_TIMEOUT_S = 30


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_grey_video("first.y4m", 10, luma=40))
        site.wait_for_stream("p3", FEED, 4)
        with Page(site) as page:

            def is_playing_live():
                player = page.get_player()
                return (
                    player["label"] == "LIVE"
                    and player["luma"] is not None
                    and (player["luma"] < 128) == is_control
                )

            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(3)
            site.drop_http_packets()
            time.sleep(OUTAGE_DURATION_S - 8)
            if not is_control:
                camera.send_signal(signal.SIGINT)
                camera.wait(30)
                site.start_camera("c", FEED, create_grey_video("second.y4m", 10, luma=200))
            time.sleep(8)
            site.accept_http_packets()
            resumed_at = time.monotonic()
            is_live = wait_until(is_playing_live, RESUME_TIMEOUT_S)
            player, stream = page.get_player(), site.describe_stream("p3", FEED)
            require_condition(stream["segment_count"] is None, "the name has no running feed")
            log_event(
                f"after {time.monotonic() - resumed_at:.0f} s:",
                player,
                "live position:",
                stream["live_position"],
            )
        if not is_live:
            return (
                f"{RESUME_TIMEOUT_S} s after the link returned, the page is {player['phase']} "
                f"at {player['label']!r}, not at the camera's current picture"
            )


run_case(detect_fault)

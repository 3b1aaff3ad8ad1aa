#!/usr/bin/python3 -B
"""Revoking the key of a version that took over a live name ends all pages' sessions of that name.

The first camera's version is active and running again, but each page shows "withdrawn" and deletes
its saved copies of that version too. --control stops the second camera with SIGINT instead.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
RETURN_TIMEOUT_S = 40


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "stolen", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_camera("c", FEED, create_grey_video("genuine.y4m", 10, luma=40))
        genuine_name = site.wait_for_stream("p3", FEED, 4)["versioned_name"]
        with Page(site) as page:

            def is_playing(is_genuine):
                player = page.get_player()
                return (
                    player["phase"] == "playing"
                    and player["luma"] is not None
                    and (player["luma"] < 128) == is_genuine
                )

            def has_genuine_copy():
                return any(card["href"] == f"#{genuine_name}" for card in page.list_saved_cards())

            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(4)
            second_camera = site.start_camera(
                "stolen", FEED, create_grey_video("other.y4m", 10, luma=200)
            )
            require_condition(
                wait_until(lambda: is_playing(False), 30), "the page stayed on the first camera"
            )
            require_condition(has_genuine_copy(), "the page has not saved the first version")
            if is_control:
                second_camera.send_signal(signal.SIGINT)
            else:
                log_event(
                    site.run_checked("p3", "revoke", "keys/stolen.cert").output.splitlines()[0]
                )
            time.sleep(2)
            has_returned = wait_until(lambda: is_playing(True), RETURN_TIMEOUT_S)
            player, has_copy = page.get_player(), has_genuine_copy()
        stream = site.describe_stream("p3", FEED)
        require_condition(
            stream and stream["segment_count"] is None, "the name has no running feed"
        )
        require_condition(
            site.fetch_path("p3", f"/hls{genuine_name}/3.m4s").status == 200,
            "the first version is not served",
        )
        log_event(player)
        if not has_returned or not has_copy:
            return (
                f"the name resolves to the running {stream['versioned_name']}, but the page shows "
                f"{player['overlay']!r}; saved copy of the first version present: {has_copy}"
            )


run_case(detect_fault)

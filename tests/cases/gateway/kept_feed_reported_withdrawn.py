#!/usr/bin/python3 -B
"""`revoke --keep-before now` keeps a running feed, but its viewers' pages get `withdrawn`.

Each page stops in mid-picture and deletes its saved copies of the feed, which is still served.
--control ends the feed with SIGINT before the same revocation.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_grey_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(10)
            log_event(
                "before:",
                page.get_player(),
                require_condition(page.list_saved_cards(), "the page has saved nothing"),
            )
            if is_control:
                camera.send_signal(signal.SIGINT)
                camera.wait(30)
                time.sleep(4)
            log_event(
                site.run_checked(
                    "p3", "revoke", "keys/c.cert", "--keep-before", "now"
                ).output.strip()
            )
            wait_until(lambda: page.get_player()["phase"] in ("ended", "withdrawn"), 25)
            time.sleep(2)
            player, cards = page.get_player(), page.list_saved_cards()
            log_event("after:", player, cards)
        stream = require_condition(site.describe_stream("p3", FEED), "the feed was not kept")
        path = f"/hls{stream['versioned_name']}/{stream['segment_count'] - 3}.m4s"
        require_condition(site.fetch_path("p3", path).status == 200, f"{path} is not served")
        if player["phase"] == "withdrawn" or not cards:
            return (
                f"the pole serves {stream['segment_count']} segments of the feed, but the page "
                f"shows {player['overlay']!r} and has {len(cards)} saved videos"
            )


run_case(detect_fault)

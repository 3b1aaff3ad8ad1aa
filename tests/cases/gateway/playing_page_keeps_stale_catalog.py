#!/usr/bin/python3 -B
"""A page that plays smoothly is never sent a changed catalogue.

While it plays one stage, another stage ends, a replay is withdrawn and a new one is published.
--control leaves the page on the catalogue, with nothing playing.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

MAIN_FEED, SIDE_FEED = "/h/live/main", "/h/live/side"
OLD_CLIP, NEW_CLIP = "/h/replay/withdrawn", "/h/replay/goal"
UPDATE_TIMEOUT_S = 75
CARDS_SCRIPT = """Object.fromEntries(
  [...document.querySelectorAll('.catalog > div:not(.saved) .card')]
  .map((card) => [card.getAttribute('href').slice(1),
    card.querySelector('.badge.live') ? 'LIVE' : 'listed']))"""


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("video.y4m", 6)
        site.start_camera("c", MAIN_FEED, video_path)
        side_camera = site.start_camera("c", SIDE_FEED, video_path)
        site.publish_file("c", OLD_CLIP, video_path)
        site.wait_for_stream("p3", MAIN_FEED, 4)
        with Page(site) as page:
            page.call_method(
                "goto", f"{site.get_gateway_url('p3')}/#{'' if is_control else MAIN_FEED}"
            )
            if not is_control:
                page.wait_for_phase("playing")
            time.sleep(8)
            cards = page.evaluate_script(CARDS_SCRIPT)
            require_condition(
                cards == {MAIN_FEED: "LIVE", SIDE_FEED: "LIVE", OLD_CLIP: "listed"},
                f"unexpected first catalogue {cards}",
            )
            side_camera.send_signal(signal.SIGINT)
            side_camera.wait(30)
            site.run_checked("c", "withdraw", OLD_CLIP)
            site.publish_file("c", NEW_CLIP, video_path)
            site.wait_for_stream("p3", NEW_CLIP)
            expected_cards = {MAIN_FEED: "LIVE", SIDE_FEED: "listed", NEW_CLIP: "listed"}
            started_at = time.monotonic()
            wait_until(
                lambda: page.evaluate_script(CARDS_SCRIPT) == expected_cards, UPDATE_TIMEOUT_S, 1
            )
            cards = page.evaluate_script(CARDS_SCRIPT)
            log_event(f"after {time.monotonic() - started_at:.0f} s:", cards, page.get_player())
        if cards != expected_cards:
            return f"{UPDATE_TIMEOUT_S} s after the changes, expected {expected_cards}, got {cards}"


run_case(detect_fault)

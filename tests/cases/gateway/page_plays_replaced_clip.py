#!/usr/bin/python3 -B
"""A tap on a republished clip plays the replaced version if the phone's link drops for 2 s.

The page has 12 s of the first version saved. It pins that version, and fetches the other 18 s of it
from the pole, although its catalogue lists the second. --control leaves out the 2 s of packet loss.
"""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

CLIP = "/h/replay/goal"
LOSS_DURATION_S = 2


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_file("c", CLIP, create_grey_video("old.y4m", 30, luma=40), "--title", "Old")
        old_stream = site.wait_for_stream("p3", CLIP)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{CLIP}")
            page.wait_for_phase("playing")
            time.sleep(2)
            page.evaluate_script("location.hash = ''")
            site.publish_file(
                "c", CLIP, create_grey_video("new.y4m", 30, luma=200), "--title", "New"
            )
            card_selector = ".replays:not(.saved) .card"
            title_script = f"document.querySelector('{card_selector} h3').textContent"
            require_condition(
                wait_until(lambda: page.evaluate_script(title_script) == "New", 30),
                "the page's catalogue lacks the second version",
            )
            time.sleep(6)
            if not is_control:
                site.drop_http_packets()
            page.click_element(card_selector)
            time.sleep(LOSS_DURATION_S)
            if not is_control:
                site.accept_http_packets()
            time.sleep(18)
            player = page.get_player()
            log_event(player)
            require_condition(player["phase"] == "playing", "the page is not playing")
            names = [
                entry["watch"]["name"] for entry in page.list_text_messages() if "watch" in entry
            ]
        if player["luma"] < 128:
            return (
                f"20 s after a tap on 'New', the page plays {player['title']!r} at"
                f" {player['label']}; it subscribed to {names[-1]} (replaced version:"
                f" {old_stream['version']})"
            )


run_case(detect_fault)

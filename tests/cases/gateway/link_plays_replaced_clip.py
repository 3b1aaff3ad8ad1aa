#!/usr/bin/python3 -B
"""A link to a republished clip plays the replaced version, if it is not among the 12 newest.

The page has the start of the first version saved, and its link drops for 2 s when it opens the
name. It pins that version, and fetches the rest of it from a pole that knows the second.
AREA: gateway. --control leaves out the 12 later clips, so the page's catalogue lists the name.
"""
import time

from harness.case import log_event, require_condition, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

CLIP = "/h/replay/goal"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_file("c", CLIP, create_grey_video("old.y4m", 30, luma=40), "--title", "Old")
        site.wait_for_stream("p3", CLIP)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{CLIP}")
            page.wait_for_phase("playing")
            time.sleep(2)
            page.evaluate_script("location.hash = ''")
            site.publish_file(
                "c", CLIP, create_grey_video("new.y4m", 30, luma=200), "--title", "New"
            )
            time.sleep(1)
            for index in range(0 if is_control else 12):
                site.run_checked("c", "cut", CLIP, f"/h/replay/other{index}", "--last", "2")
            time.sleep(6)
            site.drop_http_packets()
            page.evaluate_script(f"location.hash = '{CLIP}'")
            time.sleep(2)
            site.accept_http_packets()
            time.sleep(18)
            player = page.get_player()
            log_event(player)
            require_condition(player["phase"] == "playing", "the page is not playing")
        if player["luma"] < 128:
            return f"18 s after the link returned, the page plays {player['title']!r}"


run_case(detect_fault)

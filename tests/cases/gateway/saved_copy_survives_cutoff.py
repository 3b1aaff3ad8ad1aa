#!/usr/bin/python3 -B
"""A connected page neither deletes nor reports stored video that lies beyond a revocation's cutoff.

The page has watched only what a thief sent after the cutoff. Its saved card must give "withdrawn"
or an end, and the copies must go. AREA: gateway. --control revokes without --keep-before.
"""
import time

from harness.case import log_event, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_camera("camera", FEED, create_grey_video("a.y4m", 4))
        site.wait_for_stream("p1", FEED, 2)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        site.wait_for_stream("p1", FEED, 9)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p1')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(6)
            page.evaluate_script("location.hash = ''")
            options = [] if is_control else ["--keep-before", cutoff]
            site.run_checked("p1", "revoke", "keys/camera.cert", *options)
            time.sleep(3)
            log_event("kept segments:", site.describe_stream("p1", FEED).get("segment_count"))
            page.click_element(".saved .card")
            time.sleep(12)
            online, cards = page.get_player(), page.list_saved_cards()
            log_event(online, cards)
            if not cards:
                return None
            page.evaluate_script("location.hash = ''")
            site.stop_nodes("p1")
            time.sleep(3)
            page.click_element(".saved .card")
            time.sleep(3)
            offline = page.get_player()
        return f"online: {online['overlay']!r}; the card stays; then offline: {offline}"


run_case(detect_fault)

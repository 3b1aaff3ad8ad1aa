#!/usr/bin/python3 -B
"""A page never deletes a withdrawn clip whose name has been published again.

The viewer taps the withdrawn clip's card under "Saved on this phone" while the pole is reachable.
--control does not publish the name again.
"""
import time

from harness.case import log_event, require_condition, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

CLIP = "/h/replay/goal"
WITHDRAWN_TITLE = "Wrong clip"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_file(
            "c", CLIP, create_grey_video("old.y4m", 8, luma=40), "--title", WITHDRAWN_TITLE
        )
        old_stream = site.wait_for_stream("p3", CLIP)
        with Page(site) as page:

            def has_withdrawn_card():
                return any(WITHDRAWN_TITLE in card["text"] for card in page.list_saved_cards())

            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{CLIP}")
            page.wait_for_phase("ended")
            page.evaluate_script("location.hash = ''")
            require_condition(has_withdrawn_card(), "the page has not saved the clip")
            site.run_checked("c", "withdraw", CLIP)
            if not is_control:
                site.publish_file(
                    "c", CLIP, create_grey_video("new.y4m", 8, luma=200), "--title", "Corrected"
                )
            time.sleep(7)
            status = site.fetch_path("p3", f"/api/streams{old_stream['versioned_name']}").status
            require_condition(
                status == 410, f"expected 410 for the withdrawn version, got {status}"
            )
            if has_withdrawn_card():
                page.click_element(".saved .card")
                time.sleep(12)
            page.call_method("goto", "about:blank")
            page.call_method("goto", f"{site.get_gateway_url('p3')}/")
            time.sleep(5)
            log_event("saved on this phone:", page.list_saved_cards())
            if has_withdrawn_card():
                return (
                    "the withdrawn clip is still stored after its card was opened and the page"
                    " reloaded"
                )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A tap on a card of the name that is already open does nothing.

The clip is replaced, and later withdrawn and restored, while its player is open. Each card must
play what it names. --control closes the player before each tap, and leaves out the old saved card.
"""
from harness.case import require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

CLIP = "/h/replay/goal"
CARD = ".replays:not(.saved) .card"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:

        def tap_card(selector, title, is_bright):
            """Returns a fault, unless the card with `title` plays its video."""
            card = (
                f"[...document.querySelectorAll('{selector}')]"
                f".find((card) => card.querySelector('h3').textContent === '{title}')"
            )
            require_condition(
                wait_until(lambda: page.evaluate_script(f"!!{card}"), 30), f"no {title}"
            )
            if is_control:
                page.evaluate_script("location.hash = ''")
                wait_until(lambda: page.get_player()["phase"] is None, 30)
            page.evaluate_script(f"{card}.click()")

            def is_playing():
                player = page.get_player()
                is_shown = player["luma"] is not None and (player["luma"] > 128) == is_bright
                return player["phase"] == "playing" and player["title"] == title and is_shown

            if not wait_until(is_playing, 15):
                return f"after a tap on {selector} '{title}', the player is {page.get_player()}"

        site.start_nodes()
        site.publish_file("c", CLIP, create_grey_video("old.y4m", 6, luma=40), "--title", "Old")
        site.wait_for_stream("p3", CLIP)
        page.call_method("goto", f"{site.get_gateway_url('p3')}/#{CLIP}")
        page.wait_for_phase("ended")
        site.publish_file("c", CLIP, create_grey_video("new.y4m", 6, luma=200), "--title", "New")
        if fault := tap_card(CARD, "New", is_bright=True):
            return fault
        page.wait_for_phase("ended")
        if not is_control and (fault := tap_card(".saved .card", "Old", is_bright=False)):
            return fault
        page.evaluate_script("location.hash = ''")
        site.run_checked("c", "withdraw", CLIP)
        wait_until(lambda: site.fetch_path("p3", f"/api/streams{CLIP}").status == 410, 30)
        page.evaluate_script(f"location.hash = '{CLIP}'")
        page.wait_for_phase("withdrawn")
        site.run_checked("p3", "restore", CLIP)
        return tap_card(CARD, "New", is_bright=True)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page that has rewound freezes at the end of a feed whose `publish` was killed and restarted.

The next version is on the air, and all nodes are up. --control ends `publish` with SIGINT instead
of SIGKILL. AREA: gateway.
"""
import signal
import time

from harness.case import log_event, run_case
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
MAX_FROZEN_S = 10


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        old_path = create_grey_video("old.y4m", 4, luma=40)
        new_path = create_grey_video("new.y4m", 4, luma=200)
        camera = site.start_camera("c", FEED, old_path)
        site.wait_for_stream("p3", FEED, 6)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            page.click_element('[aria-label="Pause"]')
            time.sleep(1)
            page.click_element('[aria-label="Play"]')
            camera.send_signal(signal.SIGINT if is_control else signal.SIGKILL)
            camera.wait()
            site.start_camera("c", FEED, new_path)
            frozen_s, previous_state = 0, None
            for _ in range(120):
                time.sleep(0.5)
                player = page.get_player()
                if (state := (player["phase"], player["overlay"])) != previous_state:
                    log_event(player)
                previous_state = state
                if player["phase"] != "playing":
                    frozen_s += 0.5
                elif player["luma"] > 128:
                    break
        if frozen_s > MAX_FROZEN_S:
            return f"the page was frozen for {frozen_s} s while the next version was on the air"


run_case(detect_fault)

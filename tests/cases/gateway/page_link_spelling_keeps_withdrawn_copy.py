#!/usr/bin/python3 -B
"""A page whose link spells the name non-canonically keeps withdrawn video, and misses a camera
restart."""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video


def detect_fault(checkout, is_control):
    suffix = "" if is_control else "/"
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        path, faults = create_grey_video("a.y4m", 8), []
        site.publish_file("camera", "/h/clip", path)
        page.call_method("goto", f"{site.get_gateway_url('p1')}/#/h/clip{suffix}")
        page.wait_for_phase("ended")
        require_condition(page.list_saved_cards(), "the page has saved nothing")
        site.run_checked("camera", "withdraw", "/h/clip")
        time.sleep(1)
        page.call_method("reload")
        page.wait_for_phase("withdrawn")
        if not wait_until(lambda: not page.list_saved_cards(), 5):
            faults.append(f"the withdrawn clip is still saved: {page.list_saved_cards()}")

        camera = site.start_camera("camera", "/h/live", path)
        first = site.wait_for_stream("p1", "/h/live", 3)
        page.call_method("goto", f"{site.get_gateway_url('p1')}/#/h/live{suffix}")
        page.wait_for_phase("playing")
        camera.send_signal(signal.SIGINT)
        page.wait_for_phase("ended")
        site.start_camera("camera", "/h/live", path)
        site.wait_for_stream("p1", "/h/live", excluded_ids=[first["id"]])
        if not wait_until(lambda: page.get_player()["phase"] == "playing", 30):
            faults.append(f"30 s after the camera restarted, the page shows {page.get_player()}")
        return "; ".join(faults)


run_case(detect_fault)

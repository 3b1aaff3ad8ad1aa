#!/usr/bin/python3 -B
"""Withdrawing a running feed raises a critical `lost_source` for a sound camera, for an hour.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Publish a live feed.
  2. Run `ridgecast withdraw` on it, which stops its `publish`. --control ends the feed with
  Ctrl-C first.
Expected (docs/monitoring.md): no alert, because no feed runs and `publish` has not crashed.
Observed: "Source lost: ... gets no picture. Check the video cable and the publish command."
"""
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/hartwell/live/main"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        publisher = site.start_camera("camera", FEED_NAME, create_video("stage.y4m", 4))
        site.wait_for_mapped_feed("p1", FEED_NAME)
        require_condition(
            not wait_until(lambda: site.list_alerts("p1"), 4), "a running feed has an alert"
        )
        if is_control:
            publisher.send_signal(signal.SIGINT)
            publisher.wait(30)
        site.run_checked("p1", "withdraw", FEED_NAME)
        site.finish_cli(publisher, timeout_s=30)
        has_alert = wait_until(lambda: ("camera", "lost_source") in site.list_alerts("p1"), 20)
        is_cleared = has_alert and wait_until(lambda: not site.list_alerts("p1"), 45)
        print("alerts:", site.list_alerts("p1"))
        return bool(has_alert and not is_cleared)


run_case(detect_fault)

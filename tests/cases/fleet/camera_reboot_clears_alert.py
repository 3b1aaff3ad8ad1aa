#!/usr/bin/python3 -B
"""A camera that reboots without `publish` is off the air, and the map has no alert for it.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Publish a live feed, and poll a pole's /api/operator/site.
  2. Kill `publish` and the camera's daemon, as a power loss does, and start the daemon 2 s
  later, as
     systemd does. --control kills only `publish`.
Expected (docs/monitoring.md): `lost_source` once the feed has had "no segment for 6 s".
Observed: no alert at all. The map lists the feed as running for 30 s, and then a healthy camera.
"""
import json
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/hartwell/live/main"


def list_running_feeds(site):
    cameras = json.loads(site.fetch_as_operator("p1", "/api/operator/site"))["cameras"]
    return [feed for camera in cameras for feed in camera["feeds"]]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        publisher = site.start_camera("camera", FEED_NAME, create_video("stage.y4m", 4))
        require_condition(
            wait_until(lambda: FEED_NAME in list_running_feeds(site)), "the map has no feed"
        )
        require_condition(
            not wait_until(lambda: site.list_alerts("p1"), 5), "a running feed has an alert"
        )

        publisher.kill()
        if not is_control:
            site.stop_nodes("camera", signal_number=signal.SIGKILL)
            time.sleep(2)
            site.start_nodes("camera")
        for elapsed_s in range(1, 25):
            time.sleep(1)
            alerts = site.list_alerts("p1")
            if elapsed_s % 4 == 0:
                print(f"{elapsed_s} s: alerts {alerts}, running feeds {list_running_feeds(site)}")
        return not any(label == "camera" for label, _ in alerts)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""When a camera's key expires, its feed stops and its `key_expiry` alert disappears.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. A camera whose key is valid for one day publishes a feed.
  2. Publish the record that `set-time` signs two days later. With --control it is half a day later.
Expected (docs/monitoring.md): `key_expiry` is "critical once it has ended".
Observed: within a second the camera and its alert leave the map, while the stage is off the air.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/h/live/main"
EXPECTED_ALERT = ("day-key", "key_expiry")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"], prefix="/h") as site:
        site.provision_site()
        site.run_checked(None, "key", "publisher", "day-key", "/h", "--days", "1")
        site.install_files("camera", key_label="day-key")
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        publisher = site.start_camera("camera", FEED_NAME, create_video("stage.y4m", 4))
        site.wait_for_mapped_feed("p1", FEED_NAME)
        require_condition(
            wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p1")), "no key_expiry warning"
        )
        site.publish_site_time("p1", int(time.time()) + (12 if is_control else 48) * 3600)
        for _ in range(15):
            time.sleep(1)
            alerts = site.list_alerts("p1")
        print(f"exit status of publish: {publisher.poll()}; alerts: {alerts}")
        return not any(label == "day-key" for label, _ in alerts)


run_case(detect_fault)

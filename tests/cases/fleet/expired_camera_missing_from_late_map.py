#!/usr/bin/python3 -B
"""A camera whose key has expired has no alert on a map that was opened after the expiry.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2 set-up failed.
Steps: as expired_camera_key_clears_alert.py, but p2's map is first opened 8 s after the expiry.
With --control it is also opened once before.
Expected (docs/monitoring.md): "A camera whose key has ended stays on the map for 48 hours".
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
        if is_control:
            require_condition(
                wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p2")), "no warning on p2"
            )
        site.publish_site_time("p1", int(time.time()) + 48 * 3600)
        time.sleep(8)
        for _ in range(15):
            time.sleep(1)
            alerts = site.list_alerts("p2")
        print(
            f"exit status of publish: {publisher.poll()}; alerts on p1: {site.list_alerts('p1')};"
            f" on p2: {alerts}"
        )
        return not any(label == "day-key" for label, _ in alerts)


run_case(detect_fault)

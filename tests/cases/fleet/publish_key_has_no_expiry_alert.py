#!/usr/bin/python3 -B
"""A feed that `publish --key` signs with a key of one day raises no `key_expiry` alert.

--control gives that key to the camera's daemon.
"""
from harness.case import run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"], prefix="/h") as site:
        site.provision_site()
        site.run_checked(None, "key", "publisher", "day-key", "/h", "--days", "1")
        if is_control:
            site.install_files("camera", key_label="day-key")
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        options = ("--live", "--loop", "--preset", "light", "--key", "keys/day-key.key")
        site.spawn_cli("camera", "publish", FEED_NAME, create_video("stage.y4m", 4), *options)
        site.wait_for_mapped_feed("p1", FEED_NAME)
        return not wait_until(
            lambda: any(cause == "key_expiry" for _, cause in site.list_alerts("p1")), 30, 1
        )


run_case(detect_fault)

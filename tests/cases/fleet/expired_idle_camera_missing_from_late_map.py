#!/usr/bin/python3 -B
"""A camera whose key expired while it had no feed has no alert on a map that is opened later.

The poles restart after the expiry. With --control the map is open before it, and none restarts.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

EXPECTED_ALERT = ("day-key", "key_expiry")


def detect_fault(checkout, is_control):
    with FleetSite(
        checkout, ["p1", "p2"], ["camera"], [("p1", "p2"), ("camera", "p2")], prefix="/h"
    ) as site:
        site.provision_site()
        site.run_checked(None, "key", "publisher", "day-key", "/h", "--days", "1")
        site.install_files("camera", key_label="day-key")
        site.start_nodes()
        site.wait_for_routes("camera", 2)
        if is_control:
            require_condition(
                wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p1")), "no warning"
            )
        time.sleep(2)
        site.publish_site_time("p1", int(time.time()) + 48 * 3600)
        time.sleep(6)
        if not is_control:
            site.stop_nodes("p1", "p2")
            site.start_nodes("p1", "p2")
        return not wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p1"), 20, 1)


run_case(detect_fault)

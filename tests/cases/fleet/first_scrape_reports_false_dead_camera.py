#!/usr/bin/python3 -B
"""The first scrape after an idle period has a critical `dead_camera` for a feed that ended
normally.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Open p1's map while a feed runs, and close it. --control leaves it open.
  2. End the feed with one Ctrl-C, wait for exit status 0, and shut the camera down.
  3. Scrape p1's /metrics 15 s later.
Expected (docs/monitoring.md): `dead_camera` only for "the publisher of a running feed".
Observed: ridgecast_node_alert{cause="dead_camera",severity="critical"} 1, on which the rule
RidgecastNodeFault fires at once.
"""
import signal
import time

from harness.case import require_condition, run_case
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

        def wait_seconds(duration_s):
            for _ in range(duration_s):
                time.sleep(1)
                if is_control:
                    site.list_alerts("p1")

        wait_seconds(8)
        publisher.send_signal(signal.SIGINT)
        require_condition(site.finish_cli(publisher).returncode == 0, "publish did not exit with 0")
        site.stop_nodes("camera")
        wait_seconds(15)
        lines = site.fetch_as_operator("p1", "/metrics").decode().splitlines()
        alerts = [line for line in lines if line.startswith("ridgecast_node_alert")]
        print("alerts:", alerts)
        return any("dead_camera" in line for line in alerts)


run_case(detect_fault)

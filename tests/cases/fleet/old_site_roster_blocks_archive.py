#!/usr/bin/python3 -B
"""A store that two sites wrote keeps the old site's poles, so `export --all` exits with 3.
Usage: PREVIOUS_CHECKOUT=(82b5ee6) SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2
set-up failed. Steps:
  1. Under 82b5ee6, site A publishes a clip. Its key is replaced as that version's manual says,
  which keeps data_directory (--control deletes it), and site B publishes a clip.
  2. Install CHECKOUT, and run `export --all` with every pole running.
Expected: exit status 0, no alert, and no custody of site A's clip, which nobody can list or
withdraw.
"""
import shutil
import time

from harness.case import get_previous_checkout, run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video


def publish_clip(site, name):
    site.start_nodes()
    site.wait_for_routes("crew", 3)
    site.run_checked("crew", "publish", name, create_video("clip.y4m", 6), "--preset", "light")
    time.sleep(10)
    site.stop_nodes(*site.nodes)


def detect_fault(checkout, is_control):
    with FleetSite(get_previous_checkout(), ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        publish_clip(site, "/hartwell/replay/a")
        for path in ("keys", "poles", "hosts" if is_control else "hosts/crew"):
            shutil.rmtree(site.directory / path)
        site.provision_site()
        publish_clip(site, "/hartwell/replay/b")
        site.checkout = checkout
        site.start_nodes()
        site.wait_for_routes("p1", 3)
        site.list_alerts("p1")
        time.sleep(15)
        exit_status = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy").returncode
        alerts = site.list_alerts("p1")
        print(
            f"alerts: {alerts}; custody_used_bytes: {site.get_status('p1')['custody_used_bytes']}"
        )
        return exit_status != 0 or bool(alerts)


run_case(detect_fault)

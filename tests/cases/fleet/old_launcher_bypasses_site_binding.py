#!/usr/bin/python3 -B
"""On a site that `fleet` upgraded from 82b5ee6, a new site key is refused for only 12 s.
Usage: PREVIOUS_CHECKOUT=(82b5ee6) SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2
set-up failed. Steps:
  1. Three poles have 82b5ee6 installed and an announcement. `fleet` switches them to CHECKOUT.
  2. Copy a new site's files to p1, keep its data_directory, and restart it as systemd does. With
  --control, CHECKOUT is also the installed program.
Expected (docs/stolen-devices.md): "With another site's certificate the daemon exits with status 2,
runs no release and leaves the store as it is".
"""
import shutil

from harness.case import get_previous_checkout, require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

ANNOUNCEMENT_TEXT = "Signed by the stolen key"


def detect_fault(checkout, is_control):
    with FleetSite(get_previous_checkout(), ["p1", "p2", "p3"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("p1", 2)
        site.run_checked("p1", "safety", "announce", ANNOUNCEMENT_TEXT)
        site.run_checked(
            "p1", "fleet", "send", "--package", site.build_package(checkout, "new.deb", "99")
        )
        site.run_checked("p1", "fleet", "switch", "--rejoin-timeout", 20)
        site.stop_nodes(*site.nodes)
        for path in ("keys", "poles"):
            shutil.rmtree(site.directory / path)
        site.provision_site()
        if is_control:
            site.checkout = checkout
        site.start_nodes("p1", should_wait=False)
        site.supervise_node("p1")
        is_running = wait_until(lambda: site.get_status("p1").get("is_ready"), 35)
        print(*(line[:130] for line in site.read_log("p1").splitlines()[-8:]), sep="\n")
        require_condition(
            is_running or "belongs to site key" in site.read_log("p1"),
            "p1 failed for another reason",
        )
        return bool(is_running) and ANNOUNCEMENT_TEXT in site.run_cli("p1", "safety", "list").output


run_case(detect_fault)

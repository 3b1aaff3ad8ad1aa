#!/usr/bin/python3
"""A release that changes the version of store.db and then fails leaves its trial pole down.

The release's program is a script that raises the version and exits. With --control it only exits.

Expected: the pole rolls back and is ready again.
"""
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        store_path = site.get_host_directory("p2") / "data/store.db"
        migration = "" if is_control else f"sqlite3 {store_path} 'PRAGMA user_version = 2'"
        (root / "usr/bin/ridgecastd").write_text(
            f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{migration}\necho release failed >&2\nfalse'
        )
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)
        site.start_nodes()
        site.supervise_node("p2")
        site.wait_for_routes("p1", 1)
        site.run_checked("p1", "fleet", "send", "--package", package)
        site.spawn_cli("p1", "fleet", "switch", "--rejoin-timeout", 8, "--trial-pole", "p2")
        require_condition(
            wait_until(lambda: "release failed" in site.read_log("p2"), 60), "p2 ran no trial"
        )
        return not wait_until(lambda: site.get_status("p2").get("is_ready"), 40)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A pole whose trial has changed the store's format and failed takes a corrected release.

The first release raises the version of store.db and exits; the second lowers it and runs.
Expected: p2 reports no custody, runs the second release, and then serves its clip alone.
With --control the first release only exits.
"""
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video


def send_release(site, name, script):
    package = site.build_package(site.checkout, name)
    root = site.directory / f"{package}-root"
    (root / "usr/bin/ridgecastd").write_text(f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{script}\n')
    subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)
    return site.run_cli("p1", "fleet", "send", "--package", package).returncode == 0


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes()
        site.supervise_node("p2")
        site.wait_for_routes("crew", 3)
        site.run_checked("crew", "publish", "/hartwell/clip", create_video("clip.y4m", 2))
        digests = require_condition(site.fetch_digests("p1", "/hartwell/clip"), "no clip")
        site.stop_nodes("crew")
        data_directory = site.get_host_directory("p2") / "data"
        set_version = f"sqlite3 {data_directory}/store.db 'PRAGMA user_version = %d'"
        script = "false" if is_control else f"{set_version % 2}\nfalse"
        require_condition(send_release(site, "failing.deb", script), "the release is not staged")
        options = ("--rejoin-timeout", 12, "--trial-pole", "p2")
        site.spawn_cli("p1", "fleet", "switch", *options)

        def find_rollback():
            pole = site.get_fleet_poles("p1").get("p2", {})
            return pole.get("state") == "rolled_back" and pole

        pole = wait_until(find_rollback, 60, 1)
        if not pole or ("no custody" in pole["error"]) == is_control:
            return True
        daemon_path = checkout / "build/bin/ridgecastd"
        script = f'case "$2" in */p2/*) {set_version % 1};; esac\nexec {daemon_path} "$@"'
        if not send_release(site, "corrected.deb", script):
            return True
        if site.run_cli("p1", "fleet", "switch", *options).returncode != 0:
            return True
        site.stop_nodes("p1", "p3")
        has_clip = wait_until(lambda: site.fetch_digests("p2", "/hartwell/clip") == digests)
        return not has_clip or (data_directory / "fallback").exists()


run_case(detect_fault)

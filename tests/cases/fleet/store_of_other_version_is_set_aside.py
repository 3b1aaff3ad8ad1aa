#!/usr/bin/python3 -B
"""COM2: a pole whose last trial rolled back discards a store.db that no release of it has
changed.

p2 tries a release that only exits, rolls back, and runs for 12 s. Then store.db gets
user_version 2, as after a package downgrade. Expected: each start is refused and the store stays
in place. --control leaves out the trial.
"""
import sqlite3
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

START_COUNT = 16


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        (root / "usr/bin/ridgecastd").write_text('#!/bin/sh\n[ "$1" = --check ]\n')
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)
        site.start_nodes()
        site.wait_for_routes("p1", 1)
        if not is_control:
            site.supervise_node("p2")
            site.run_checked("p1", "fleet", "send", "--package", package)
            site.run_cli("p1", "fleet", "switch", "--rejoin-timeout", 8, "--trial-pole", "p2")
            require_condition(
                wait_until(lambda: site.get_status("p2").get("is_ready")), "p2 is down"
            )
            time.sleep(12)  # The start counts as successful after 10 s.
            site.exit_event.set()
            site.supervisors[0].join()
        site.stop_nodes("p2")
        data_directory = site.get_host_directory("p2") / "data"
        database = sqlite3.connect(data_directory / "store.db")
        database.execute("PRAGMA user_version = 2")
        database.close()
        for index in range(START_COUNT):
            site.start_nodes("p2", should_wait=False)
            if not wait_until(lambda: site.daemons["p2"].poll() is not None, 5):
                print(f"start {index + 1} runs:", *site.read_log("p2").splitlines()[-8:], sep="\n")
                break
        return bool(list(data_directory.glob("store-format-*")))


run_case(detect_fault)

#!/usr/bin/python3 -B
"""FLE2: with no partition, `switch` fails with a conflict after a format-changing trial.

The release is the unchanged daemon behind a script that keeps store.db at user_version 2 whenever
the release is not running. p2 passes the trial of release 1 and stays on it. The operator then
sends release 2, with the same package and one override, and switches. Expected: exit status 0.
--control never raises user_version.
"""
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        data_directory = site.get_host_directory("p2") / "data"
        set_version = f"sqlite3 {data_directory}/store.db 'PRAGMA user_version = %d'"
        daemon_path, launcher_path = checkout / "build/bin/ridgecastd", site.directory / "launcher"
        launcher_path.write_text(
            f'#!/bin/sh\n{set_version % (1 if is_control else 2)}\nexec {daemon_path} "$@"\n'
        )
        launcher_path.chmod(0o755)
        (root / "usr/bin/ridgecastd").write_text(
            '#!/bin/sh\n[ "$1" = --check ] && exit 0\n'
            f'case "$2" in */p2/*) ;; *) exec {daemon_path} "$@" ;; esac\n{set_version % 1}\n'
            f'exec {daemon_path} "$1" "$2" "$3" "$4" "$5" "$6" --launcher {launcher_path}\n'
        )
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)

        site.start_nodes()
        site.supervise_node("p2")
        site.wait_for_routes("p1", 3)
        switch_arguments = ("fleet", "switch", "--rejoin-timeout", 8, "--trial-pole", "p2")
        site.run_checked("p1", "fleet", "send", "--package", package)
        switch = site.spawn_cli("p1", *switch_arguments)
        require_condition(
            wait_until(lambda: "starting release 1" in site.read_log("p2"), 60), "no trial"
        )
        switch.kill()  # As if another trial pole had failed.
        require_condition(
            wait_until(
                lambda: site.get_fleet_poles("p1")["p2"]["state"] in ("current", "trial_passed"), 60
            ),
            "p2 did not pass the trial",
        )
        (site.directory / "fleet.toml").write_text("cache_mb = 100\n")
        site.run_checked("p1", "fleet", "send", "--package", package, "--config", "fleet.toml")
        return site.run_cli("p1", *switch_arguments).returncode != 0


run_case(detect_fault)

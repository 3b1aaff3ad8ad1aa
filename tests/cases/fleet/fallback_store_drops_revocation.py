#!/usr/bin/python3 -B
"""Records and orders that only fallback stores have are lost with them.

On a site of three poles, a release raises the version of store.db and exits, so all run on a
fallback store. The operator, on a pole's socket, revokes a key and sends a corrected release.
Expected: the poles report the failed trial, the second `switch` exits with 0, and the key stays
revoked. With --control the first release only exits.
"""
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

POLES = ["p1", "p2", "p3"]
SET_VERSION = "sqlite3 $(dirname $2)/data/store.db 'PRAGMA user_version = {}'\n"


def build_wrapped_package(site, name, commands):
    site.build_package(site.checkout, name)
    root = site.directory / f"{name}-root"
    program = root / "usr/bin/ridgecastd"
    program.rename(root / "usr/bin/daemon")
    program.write_text(f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{commands}\n')
    program.chmod(0o755)
    subprocess.run(["dpkg-deb", "-Zzstd", "--build", root, site.directory / name], check=True)
    return name


def detect_fault(checkout, is_control):
    with FleetSite(checkout, POLES, ["camera"]) as site:
        site.provision_site()
        migration = "" if is_control else SET_VERSION.format(2)
        failing = build_wrapped_package(site, "a.deb", migration + "echo release failed >&2\nfalse")
        start = 'exec $(dirname $0)/daemon "$@"'
        corrected = build_wrapped_package(site, "b.deb", SET_VERSION.format(1) + start)
        site.start_nodes()
        site.run_checked("camera", "publish", "/hartwell/clip", create_video("a.y4m", 2))
        site.stop_nodes("camera")
        for pole in POLES:
            site.supervise_node(pole)
        site.run_checked("p1", "fleet", "send", "--package", failing)
        switch = site.spawn_cli("p1", "fleet", "switch", "--rejoin-timeout", 8)
        require_condition(
            wait_until(lambda: all("release failed" in site.read_log(p) for p in POLES), 60),
            "a pole ran no trial",
        )
        switch.kill()

        def has_all_rollbacks():
            states = [pole["state"] for pole in site.get_fleet_poles("p1").values()]
            return states == ["rolled_back"] * len(POLES)

        # A pole that has lost the order reports no rollback.
        has_order = wait_until(has_all_rollbacks, 60, 1)
        site.run_checked("p1", "revoke", "keys/camera.cert")
        site.run_checked("p1", "fleet", "send", "--package", corrected)
        switch = site.run_cli("p1", "fleet", "switch", "--rejoin-timeout", 16)
        wait_until(lambda: site.get_status("p1").get("is_ready"), 30)
        site.run_cli("p1", "ls", "--all")
        is_served = site.fetch_digests("p1", "/hartwell/clip", is_quiet=False) is not None
        return is_served or switch.returncode != 0 or not has_order


run_case(detect_fault)

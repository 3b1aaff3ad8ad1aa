#!/usr/bin/python3 -B
"""B3, FLE7: three short power losses make a trial pole give up a store that its release can
serve.

The release is the unchanged daemon behind a script that keeps store.db at user_version 2
whenever the release is not running. p2 passes the trial, stays on the release, and takes a clip.
It then loses power, and three more times within 10 s of the release's start. Expected: p2 still
serves the clip alone. --control has only the first power loss.
"""
import signal
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        data_directory = site.get_host_directory("p2") / "data"
        set_version = f"sqlite3 {data_directory}/store.db 'PRAGMA user_version = %d'"
        daemon_path, launcher_path = checkout / "build/bin/ridgecastd", site.directory / "launcher"
        launcher_path.write_text(f'#!/bin/sh\n{set_version % 2}\nexec {daemon_path} "$@"\n')
        launcher_path.chmod(0o755)
        (root / "usr/bin/ridgecastd").write_text(
            f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{set_version % 1}\n'
            f'exec {daemon_path} "$1" "$2" "$3" "$4" "$5" "$6" --launcher {launcher_path}\n'
        )
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)

        def start_pole():
            """Repeats a refused start, as systemd does."""
            for _ in range(15):
                site.start_nodes("p2", should_wait=False)
                process = site.daemons["p2"]
                wait_until(
                    lambda: process.poll() is not None or "is_ready" in site.get_status("p2")
                )
                if process.poll() is None:
                    return
            require_condition(False, "p2 does not start")

        site.start_nodes()
        site.wait_for_routes("p1", 3)
        site.run_checked("p1", "fleet", "send", "--package", package)
        switch = site.spawn_cli(
            "p1", "fleet", "switch", "--rejoin-timeout", 20, "--trial-pole", "p2"
        )
        require_condition(wait_until(lambda: site.daemons["p2"].poll() is not None, 60), "no trial")
        switch.kill()  # The operator leaves the release on trial.
        start_pole()
        site.run_checked("crew", "publish", "/hartwell/clip", create_video("clip.y4m", 4))
        time.sleep(11)  # The start counts as successful after 10 s.
        site.run_cli("p1", "fleet", "status")
        site.stop_nodes("p1", "p3", "crew")
        for _ in range(1 if is_control else 4):
            site.stop_nodes("p2", signal_number=signal.SIGKILL)
            subprocess.run(set_version % 2, shell=True, check=True)
            start_pole()
            time.sleep(2)
        print(*site.read_log("p2").splitlines()[-6:], sep="\n")
        wait_until(lambda: site.get_status("p2").get("is_ready"), 12)
        return not site.fetch_digests("p2", "/hartwell/clip", is_quiet=False)


run_case(detect_fault)

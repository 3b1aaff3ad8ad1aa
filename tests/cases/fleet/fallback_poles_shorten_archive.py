#!/usr/bin/python3 -B
"""EXP4, EXP8: poles on a fallback store answer the inventory as if they held nothing.

A camera loses power, and only p2 to p4 hold its last segments. They then try a
release that raises the version of store.db and exits. With --control it only exits.

Expected: `export --all` saves every acknowledged segment, or exits with 3.
"""
import json
import signal
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/live/main"
TRIAL_POLES = ("p2", "p3", "p4")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", *TRIAL_POLES], ["camera"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        migration = "sqlite3 $(dirname $2)/data/store.db 'PRAGMA user_version = 2'"
        (root / "usr/bin/ridgecastd").write_text(
            f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{"" if is_control else migration}\n'
            "echo release failed >&2\nfalse"
        )
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)
        site.start_nodes("p1", "p2", "p3", "camera")
        site.wait_for_routes("camera", 3)
        video = create_video("f.y4m", 60)
        feed = site.spawn_cli("camera", "publish", NAME, video, "--live", "--preset", "light")
        time.sleep(7)
        site.stop_nodes("p1")
        site.start_nodes("p4")
        time.sleep(16)
        site.stop_nodes("camera", signal_number=signal.SIGKILL)
        feed.kill()
        site.start_nodes("p1")
        site.wait_for_routes("p1", 3)
        before = site.run_cli("p2", "export", "--all", "-o", "before", "--copy")
        require_condition(before.returncode == 0, "the first archive is incomplete")
        for pole in TRIAL_POLES:
            site.supervise_node(pole)
        site.run_checked("p1", "fleet", "send", "--package", package)
        options = [word for pole in TRIAL_POLES for word in ("--trial-pole", pole)]
        site.spawn_cli("p1", "fleet", "switch", "--rejoin-timeout", 8, *options)
        require_condition(
            wait_until(lambda: all("release failed" in site.read_log(p) for p in TRIAL_POLES), 60),
            "a pole ran no trial",
        )
        wait_until(lambda: all(site.get_status(p).get("is_ready") for p in TRIAL_POLES), 30)
        time.sleep(5)
        site.run_cli("p1", "fleet", "status")
        after = site.run_cli("p1", "export", "--all", "-o", "after", "--copy", "--timeout", 6)
        sizes = []
        for archive in ("before", "after"):
            sizes.append(
                sum(path.stat().st_size for path in (site.directory / archive).glob("*.mkv"))
            )
            for path in (site.directory / archive).glob("*.json"):
                print(archive, json.dumps(json.loads(path.read_text()))[:700])
        print("bytes before and after:", sizes)
        is_complete = after.returncode == 0 and sizes[1] >= 0.99 * sizes[0]
        return not (is_complete or (after.returncode == 3 and not is_control))


run_case(detect_fault)

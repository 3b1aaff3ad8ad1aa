#!/usr/bin/python3 -B
"""EXP8: a pole with a new disk vouches for custodians that it has met only on fallback stores.

p1 to p3 acknowledge a clip. p2 and p3 try a release that raises the version of store.db and
exits, and p1 loses its disk meanwhile. With --control the release only exits.

Expected: `export --all` saves the clip, or exits with 3.
"""
import shutil
import signal
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

TRIAL_POLES = ("p2", "p3")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", *TRIAL_POLES], ["crew"]) as site:
        site.provision_site()
        package = site.build_package(checkout, "release.deb")
        root = site.directory / f"{package}-root"
        migration = "sqlite3 $(dirname $2)/data/store.db 'PRAGMA user_version = 2'"
        (root / "usr/bin/ridgecastd").write_text(
            f'#!/bin/sh\n[ "$1" = --check ] && exit 0\n{"" if is_control else migration}\n'
            "echo release failed >&2\nfalse"
        )
        subprocess.run(["dpkg-deb", "--build", root, site.directory / package], check=True)
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        video = create_video("f.y4m", 2)
        site.run_checked("crew", "publish", "/hartwell/clip", video)
        site.stop_nodes("crew")
        site.run_checked("p1", "fleet", "send", "--package", package)
        options = [word for pole in TRIAL_POLES for word in ("--trial-pole", pole)]
        site.spawn_cli("p1", "fleet", "switch", "--rejoin-timeout", 8, *options)
        require_condition(
            wait_until(lambda: all("release failed" in site.read_log(p) for p in TRIAL_POLES), 60),
            "a pole ran no trial",
        )
        site.stop_nodes("p1", signal_number=signal.SIGKILL)
        shutil.rmtree(site.get_host_directory("p1") / "data")
        for pole in TRIAL_POLES:
            site.supervise_node(pole)
        site.start_nodes("p1", should_wait=False)
        site.wait_for_routes("p1", 2)

        def publish_other_clip():
            # This ends at its timeout, with no three custodians or while p1 is catching up.
            options = ("--key=keys/crew.key", "--timeout=2")
            site.run_cli("p1", "publish", "/hartwell/other", video, *options)
            return "/hartwell/other" in site.run_cli("p1", "ls", is_quiet=True).output

        require_condition(wait_until(publish_other_clip, 45), "p1 lists no second clip")
        archive = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy", "--timeout", 6)
        names = [path.name for path in (site.directory / "archive").glob("*.mkv")]
        print("files:", names)
        is_complete = archive.returncode == 0 and any("_clip." in name for name in names)
        return not (is_complete or (archive.returncode == 3 and not is_control))


run_case(detect_fault)

#!/usr/bin/python3 -B
"""After the manual's change of site key, poles still obey the directory records of the old key.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. On three poles, publish /hartwell/replay/goal twice, and send a safety announcement.
  2. Follow docs/stolen-devices.md, "The operator's computer": create a new site, provision every
  pole again,
     copy the files and restart. With --control, each pole's data_directory is deleted too.
  3. Publish /hartwell/replay/goal with a key of the new site, fetch it, and export the archive.
Expected: the clip plays, the archive is written, and the old key's announcement is gone. A daemon
that refuses to start on another site's data_directory also passes.
Observed: `publish` says "safe to leave", but every pole answers `unauthorized` for the name,
`export --all` exits with 1, and the announcement is still in force.
"""
import shutil

from harness.case import run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

CLIP_NAME = "/hartwell/replay/goal"
ANNOUNCEMENT_TEXT = "Signed by the stolen key"


def publish_clip(site, seed):
    site.run_checked(
        "crew",
        "publish",
        CLIP_NAME,
        create_video(f"{seed}.y4m", 4, seed),
        "--preset",
        "light",
        "--timeout",
        "30",
    )


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        publish_clip(site, 1)
        publish_clip(site, 2)
        site.run_checked("p1", "safety", "announce", ANNOUNCEMENT_TEXT)
        site.stop_nodes(*site.nodes)

        for path in ("keys", "poles", "hosts/crew"):
            shutil.rmtree(site.directory / path)
        for pole in site.poles if is_control else ():
            shutil.rmtree(site.get_host_directory(pole) / "data")
        site.provision_site()
        site.start_nodes(should_wait=False)
        if wait_until(lambda: all(site.daemons[pole].poll() in (1, 2) for pole in site.poles), 4):
            print("The poles refuse the old data_directory:", site.read_log("p1").splitlines()[-1])
            return False
        site.wait_for_routes("crew", 3)
        publish_clip(site, 3)

        symptoms = {
            "the new clip cannot be fetched by name": not site.fetch_digests(
                "p1", CLIP_NAME, is_quiet=False
            ),
            "export --all fails": (
                site.run_cli("p1", "export", "--all", "-o", "archive", "--copy").returncode == 1
            ),
            "the old key's announcement is in force": (
                ANNOUNCEMENT_TEXT in site.run_cli("p1", "safety", "list").output
            ),
        }
        print(symptoms)
        return any(symptoms.values())


run_case(detect_fault)

#!/usr/bin/python3 -B
"""Video of a revoked key is "in custody", but lost copies are not made again, so it can be lost
for good.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Publish a clip to three of four poles. The crew's laptop is stolen.
  2. Run the manual's `revoke --keep-before '90m ago'`, whose time is too early for this clip. With
     --control the time is right.
  3. Replace the disks of the three custodians, one at a time, 35 s apart.
  4. Correct the time, as the manual says, and fetch the clip.
Expected (docs/design/custody.md, docs/lifecycle.md): a revocation does not end custody, so each new
disk gets a copy within 20 s, and the corrected revocation serves the clip again. Observed: no
copy is made. `revoke` reports the version as kept, and no node has its bytes.
"""
import shutil
import time

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video

CLIP_NAME = "/hartwell/replay/goal"
CUSTODIANS = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, CUSTODIANS + ["p4"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes(*CUSTODIANS, "crew")
        site.wait_for_routes("crew", 3)
        site.run_checked(
            "crew",
            "publish",
            CLIP_NAME,
            create_video("goal.y4m", 4),
            "--preset",
            "light",
            "--timeout",
            "30",
        )
        expected_digests = require_condition(
            site.fetch_digests("crew", CLIP_NAME), "get failed on the publisher"
        )
        site.stop_nodes("crew")
        site.start_nodes("p4")
        time.sleep(22)  # Custodians confirm one another's copies within 20 s.
        site.run_checked(
            "p4",
            "revoke",
            "keys/crew.cert",
            "--keep-before",
            "now" if is_control else "90m ago",
        )

        for pole in CUSTODIANS:
            site.stop_nodes(pole)
            shutil.rmtree(site.get_host_directory(pole) / "data")
            site.start_nodes(pole)
            time.sleep(35)
            print(
                f"holders 35 s after the new disk of {pole}:",
                [holder for holder in site.poles if site.get_status(holder)["custody_used_bytes"]],
            )

        site.run_checked("p4", "revoke", "keys/crew.cert", "--keep-before", "now")
        time.sleep(2)
        return site.fetch_digests("p4", CLIP_NAME, is_quiet=False) != expected_digests


run_case(detect_fault)

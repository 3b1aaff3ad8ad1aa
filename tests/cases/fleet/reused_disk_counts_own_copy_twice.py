#!/usr/bin/python3 -B
"""A pole that is replaced with another pole's hardware counts its own copy twice, so no third is
made.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Publish a clip to three poles, stop the publisher, and start two empty poles.
  2. One custodian is destroyed. The operator moves a second custodian's hardware to its site,
  and copies
     the destroyed pole's provisioned files to it. With --control, data_directory is deleted too.
Expected (docs/design/custody.md): the second custodian is silent, so a new copy follows in 60 s.
Observed: two poles hold the clip, with no end, while two empty poles are their neighbours.
"""
import shutil
import time

from harness.case import run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

CUSTODIANS = ["p1", "p2", "p3"]


def list_holders(site):
    return [pole for pole in site.poles if site.get_status(pole).get("custody_used_bytes")]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, CUSTODIANS + ["p4", "p5"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes(*CUSTODIANS, "crew")
        site.wait_for_routes("crew", 3)
        site.run_checked(
            "crew",
            "publish",
            "/hartwell/replay/goal",
            create_video("goal.y4m", 4),
            "--preset",
            "light",
            "--timeout",
            "30",
        )
        site.stop_nodes("crew")
        site.start_nodes("p4", "p5")
        time.sleep(25)  # Custodians confirm one another's copies within 20 s.

        # The custodian with the lowest identifier makes any new copy.
        destroyed_pole, _, donor_pole = sorted(
            CUSTODIANS, key=lambda pole: site.get_status(pole)["id"]
        )
        site.stop_nodes(destroyed_pole, donor_pole)
        data_directory = site.get_host_directory(destroyed_pole) / "data"
        shutil.rmtree(data_directory)
        if not is_control:
            shutil.move(site.get_host_directory(donor_pole) / "data", data_directory)
        site.start_nodes(destroyed_pole)
        started_at = time.monotonic()
        has_three_copies = wait_until(lambda: len(list_holders(site)) >= 3, 135, interval_s=2)
        print(f"holders after {time.monotonic() - started_at:.0f} s: {list_holders(site)}")
        return not has_three_copies


run_case(detect_fault)

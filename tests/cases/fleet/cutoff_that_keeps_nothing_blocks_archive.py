#!/usr/bin/python3 -B
"""EXP1, EXP8: after a `revoke --keep-before` that keeps nothing, every archive exits with 3.

A spare laptop is stolen before its first publication, and the thief publishes a clip.
Expected: the post-cutoff clip is left out, and the status is 0.
--control publishes one clip with that key before the theft. Harness: tests/cases/fleet.
"""
import time

from harness.case import run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew", "spare"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("spare", 3)
        video = create_video("clip.y4m", 2)
        site.run_checked("spare" if is_control else "crew", "publish", "/hartwell/goal", video)
        time.sleep(3)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(4)
        site.run_checked("spare", "publish", "/hartwell/junk", video)
        site.run_checked("p1", "revoke", "keys/spare.cert", "--keep-before", cutoff)
        export = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy")
        print(export.errors)
        return export.returncode != 0


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS6, CUS8: lost copies of `untrusted` video are not made again, so a plain revocation loses it.

A crew's key is revoked without --erase. The three custodians get new disks, one at a time and 25 s
apart. `revoke --keep-before now` then undoes the revocation. Expected: the clip can be fetched.
--control revokes with --keep-before from the start, so the clip is never `untrusted`.
"""
import shutil
import time

from harness.case import log_event, read_lines, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 4),
            "--digests",
            "digests",
        )
        site.stop_nodes("crew")
        time.sleep(25)  # The custodians confirm one another's copies within 20 s.
        site.run_checked(
            "p1", "revoke", "keys/crew.cert", *(["--keep-before", "now"] if is_control else [])
        )
        for pole in POLES:
            site.stop_nodes(pole)
            shutil.rmtree(pole)
            site.start_nodes(pole)
            time.sleep(25)
            log_event(
                f"custody_used_bytes of {pole} with its new disk:",
                site.get_status(pole)["custody_used_bytes"],
            )
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", "now")
        site.run_checked("p1", "ls", "--all")
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

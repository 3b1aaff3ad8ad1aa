#!/usr/bin/python3 -B
"""EXP7, EXP8: `export --all` exits with 0 without a clip that `ls` lists and `get` plays.

A stolen key replaces the crew's clip by a version with --retention. The operator follows the
manual (`revoke --keep-before`), so the crew's clip returns. The thief's version then expires.
--control publishes the thief's version with no retention. Harness: tests/cases/fleet.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/replay/goal"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked("crew", "publish", NAME, create_video("goal.y4m", 2))
        site.run_checked("crew", "publish", "/hartwell/replay/other", "goal.y4m")
        expected_digests = site.fetch_digests("p1", NAME)
        time.sleep(3)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(4)
        options = () if is_control else ("--retention", 10)
        site.run_checked("crew", "publish", NAME, create_video("thief.y4m", 2, 1), *options)
        site.stop_nodes("crew")
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", cutoff)
        require_condition(
            is_control
            or wait_until(lambda: " expired " in site.run_checked("p1", "ls", "--all").output, 30),
            "the thief's version has not expired after 30 s",
        )
        site.run_cli("p1", "ls", "--all")
        site.run_cli("p1", "ls")
        require_condition(site.fetch_digests("p1", NAME) == expected_digests, "no clip to archive")
        export = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy")
        return export.returncode == 0 and not list(site.directory.glob("archive/*goal*.mkv"))


run_case(detect_fault)

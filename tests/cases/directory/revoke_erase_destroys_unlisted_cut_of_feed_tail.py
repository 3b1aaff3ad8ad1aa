#!/usr/bin/python3 -B
"""DIR10: `revoke --erase` destroys only what it lists; a later `--keep-before` serves the rest.

Trigger: another key's acknowledged cut, unknown to the operator's pole, ends after the cutoff of
a feed. Control: the first revocation has no --erase. Harness: tests/cases/directory.
"""
import time
from datetime import datetime, timezone
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 6)]
LINKS = [("camera", "p1"), ("editor", "p1"), *zip(POLES, POLES[1:])]
FEED, CUT = "/h/live/main", "/h/replay/encore"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "editor", *POLES], LINKS) as site:
        site.start_nodes()
        site.start_feed("camera", FEED)
        site.wait_for_acknowledgements("camera", FEED, 3)
        cutoff = datetime.now(timezone.utc).isoformat()
        site.wait_for_acknowledgements("camera", FEED, 14)
        site.partition_nodes("p4", "p5")
        site.run_checked("editor", "cut", FEED, CUT, "--last", 4)
        (cut,) = site.list_states("editor", CUT)
        site.run_checked("p2", "get", CUT, "--raw", "before")
        site.stop_nodes("camera", "editor")
        options = () if is_control else ("--erase", "--yes", "--trust-dates")
        revocation = site.run_checked(
            "p5", "revoke", "keys/camera.cert", "--keep-before", cutoff, *options
        )
        print(revocation.errors)
        require_condition(cut not in revocation.errors, "p5 knows the cut despite the partition")
        site.heal_partitions()
        require_condition(wait_until(lambda: cut in site.list_states("p5"), 40), "no sync")
        time.sleep(8)
        log_event(site.list_states("p1"))
        site.run_cli("p5", "revoke", "keys/camera.cert", "--keep-before", "now")
        wait_until(lambda: site.list_states("p2")[cut] == "active", 10)
        if site.run_cli("p2", "get", CUT, "--raw", "after").returncode == 0:
            return []
        return [f"the unlisted {cut} is {site.list_states('p2')[cut]} and cannot be fetched"]


run_case(detect_fault)

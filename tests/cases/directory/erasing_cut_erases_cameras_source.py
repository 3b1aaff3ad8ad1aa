#!/usr/bin/python3 -B
"""DIR6, DIR10, CUS4: `revoke --erase` of a cut destroys the camera's copy of the whole source.

Trigger: the camera publishes a clip and cuts its last 2 s with another key. The operator revokes
that key with --erase, which lists only the cut. The three custodians then get new disks, and the
camera restarts, which empties its cache.
Expected: --erase destroys only what it lists, so the camera hands the clip over again.
Control: the key is revoked without --erase.
"""
import shutil
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, CUT, POLES = "/h/replay/match", "/h/replay/goal", ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", *POLES]) as site:
        site.run_checked(None, "key", "publisher", "crew", "/h", is_quiet=True)
        site.start_nodes()
        source = site.publish_clip("camera", SOURCE, duration_s=10)
        site.run_checked("camera", "cut", SOURCE, CUT, "--last", 2, "--key", "keys/crew.key")
        options = [] if is_control else ["--erase", "--yes"]
        site.run_checked("p1", "revoke", "keys/crew.cert", *options)
        time.sleep(2)
        require_condition(site.list_states("camera")[source] == "active", "the source is active")
        site.stop_nodes("camera", *POLES)
        for pole in POLES:
            shutil.rmtree(pole)
        site.start_nodes()
        if wait_until(lambda: all(site.get_status(p)["custody_used_bytes"] for p in POLES), 40):
            log_event("the poles have custody again")
        if segments := site.list_unserved_segments("p1", source, 5):
            return [f"segments {segments} of {source}, which --erase did not list, are lost"]
        return []


run_case(detect_fault)

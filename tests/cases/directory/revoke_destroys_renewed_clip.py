#!/usr/bin/python3 -B
"""CUS8, DIR7, DIR10, DIR13: a plain `revoke` expires a renewed clip and destroys its segments.

Trigger: a clip with --retention 30 has an erased cut, and a repeated `publish`
renews it at 24 s. At 32 s the operator revokes its key, then repeats that with --keep-before.
Expected: the clip is `untrusted`, then plays in full. --control publishes with another title.
"""
import time

from harness.case import run_case
from harness.sites.directory import DirectorySite

SOURCE, CUT, RETENTION_S = "/h/match", "/h/goal", 30


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "publisher", "crew", "/h", is_quiet=True)
        site.start_nodes()
        options = ("--retention", RETENTION_S, "--key", "keys/crew.key")
        site.publish_clip("camera", SOURCE, *options, duration_s=8)
        start_time = time.monotonic()
        site.run_checked("camera", "cut", SOURCE, CUT, "--last", 4)
        site.run_checked("p1", "withdraw", CUT, "--erase", "--yes")
        time.sleep(max(0, start_time + 24 - time.monotonic()))
        title = ("--title", "Other") if is_control else ()
        version = site.publish_clip("camera", SOURCE, *options, *title, duration_s=8)
        time.sleep(max(4, start_time + 32 - time.monotonic()))
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        site.run_checked("p1", "revoke", "keys/crew.cert")
        time.sleep(2)
        violations = []
        if (state := site.list_states("p2")[version]) != "untrusted":
            violations.append(f"{version} is {state} after a plain revoke; expected untrusted")
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", cutoff)
        time.sleep(2)
        if segments := site.list_unserved_segments("p2", version, 4):
            violations.append(f"segments {segments} are lost; states: {site.list_states('p2')}")
        return violations


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR14: `revoke --erase` destroys a replay that the previous `revoke` had left playing.

Trigger: a valid key cuts a replay from a cut that the stolen key signed after the cutoff. The
footage is the camera's. Its retention period ends, so the replay has the only copy.
Expected: a version that is `active` after `revoke` stays so after the same command with --erase.
Control: the valid key cuts its replay from the camera's clip itself.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

SOURCE, FIRST_CUT, SECOND_CUT = "/h/replay/match", "/h/replay/half", "/h/replay/goal"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "crew", "editor", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/early", seed=1)
        time.sleep(3)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(2)
        source = site.publish_clip("camera", SOURCE, "--retention", 12, duration_s=6)
        site.run_checked("crew", "cut", SOURCE, FIRST_CUT, "--last", 4)
        parent = SOURCE if is_control else FIRST_CUT
        replay = site.run_json("editor", "cut", parent, SECOND_CUT, "--last", 2)["stream"]
        require_condition(
            wait_until(lambda: site.list_states("p1")[source] != "active"), "no expiry"
        )
        revocation = ("revoke", "keys/crew.cert", "--keep-before", cutoff)
        site.run_checked("p1", *revocation)
        time.sleep(1)
        state_before = site.list_states("p2")[replay["versioned_name"]]
        site.run_cli("p2", "get", SECOND_CUT, "--raw", "before")
        site.run_cli("p1", *revocation, "--erase", "--yes")
        time.sleep(1)
        state_after = site.list_states("p2")[replay["versioned_name"]]
        site.run_cli("p2", "get", SECOND_CUT, "--raw", "after")
        if state_before == "active" and state_after != "active":
            return [f"{SECOND_CUT} was active after revoke, and is {state_after} after --erase"]
        return []


run_case(detect_fault)

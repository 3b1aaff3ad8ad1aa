#!/usr/bin/python3 -B
"""DIR11, DIR13: `revoke --keep-before now` voids nothing, and yet a replaced clip plays again.

Trigger: a cut replaces a clip, `withdraw SOURCE --erase` erases that cut, and the cut's key is
revoked later with a cutoff after all of this.
Expected: the name stays ended.
Control: the source is withdrawn without --erase.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

SOURCE, NAME = "/h/replay/match", "/h/replay/goal"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        replaced = site.publish_clip("crew", NAME, seed=1)
        site.publish_clip("camera", SOURCE, duration_s=4)
        site.run_checked("crew", "cut", SOURCE, NAME, "--last", 2)
        site.run_checked("p1", "withdraw", SOURCE, *([] if is_control else ["--erase", "--yes"]))
        time.sleep(3)
        require_condition(
            "error" in site.get_reply("p2", "resolve_name", name=NAME, timeout=3),
            f"{NAME} has not ended",
        )
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", "now")
        time.sleep(1)
        site.run_cli("p2", "ls")
        reply = site.get_reply("p2", "resolve_name", name=NAME, timeout=3)
        if "error" in reply:
            return []
        return [f"{NAME} means {reply['result']['versioned_name']}; {replaced} was replaced"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR13, DIR8: with one pole cut off, `revoke --keep-before` voids what it had before the cutoff.

Trigger: a crew member, whose pole is cut off, withdraws a clip and publishes another. The operator
later revokes the key with `--keep-before now`, which gives no warning. The pole then rejoins.
Expected: "What the key had brought to the poles by that time keeps playing", and only "its later
withdrawals are cancelled". So the first clip is withdrawn and the second is active.
Control: three poles are cut off.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

POLES = ["p1", "p2", "p3", "p4", "p5", "p6"]


def detect_fault(checkout, is_control):
    links = [(a, b) for a in POLES for b in POLES if a < b] + [("crew", "p6")]
    with DirectorySite(checkout, ["crew", *POLES], links) as site:
        site.start_nodes()
        withdrawn = site.publish_clip("crew", "/h/replay/injury")
        site.partition_nodes("crew", *(POLES[3:] if is_control else ["p6"]))
        site.run_checked("crew", "withdraw", "/h/replay/injury", "--key", "keys/crew.key")
        path = create_video("goal.y4m", 2, 1)
        site.run_cli("crew", "publish", "/h/replay/goal", path, "--preset", "light", "--timeout", 6)
        states = site.list_states("p6")
        require_condition(sorted(states.values()) == ["active", "withdrawn"], states)
        time.sleep(5)
        site.stop_nodes("crew")
        revoke = site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", "now")
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("p1")) == 2, 40), "no rejoin")
        time.sleep(8)
        site.run_cli("p6", "ls", "--all")
        violations = [
            f"{name} was {states[name]} on p6 before the cutoff, and is {state} (stderr of"
            f" `revoke`: {revoke.errors!r})"
            for name, state in site.list_states("p6").items()
            if state != states[name]
        ]
        if not site.list_unserved_segments("p1", withdrawn, 1):
            violations.append(f"p1 serves {withdrawn}")
        return violations


run_case(detect_fault)

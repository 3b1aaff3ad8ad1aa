#!/usr/bin/python3 -B
"""`revoke --keep-before T` must keep a clip that three poles acknowledged before T.

Trigger: those poles are partitioned from the operator's pole when the command runs.
Control: the partition heals before the command.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

LINKS = [("crew", "p1"), ("p1", "p2"), ("p2", "p3"), ("p3", "p4"), ("p4", "p5")]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3", "p4", "p5"], LINKS) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/first")
        site.partition_nodes("p4", "p5")
        versioned_name = site.publish_clip("crew", "/h/replay/goal", seed=1)
        time.sleep(5)
        if is_control:
            site.heal_partitions()
            require_condition(
                wait_until(lambda: versioned_name in site.list_states("p5"), 60), "no replication"
            )
        revocation = site.run_cli("p5", "revoke", "keys/crew.cert", "--keep-before", "now")
        if revocation.returncode != 0:
            return [f"revoke exited with {revocation.returncode}; a partition must not prevent it"]
        site.heal_partitions()
        require_condition(
            wait_until(
                lambda: site.get_reply("p1", "get_generations").get("result", {}).get("revocation"),
                60,
            ),
            "the revocation did not reach p1",
        )
        if wait_until(
            lambda: all(
                site.list_states(pole).get(versioned_name) == "active" for pole in ("p1", "p5")
            ),
            20,
        ):
            return []
        site.run_cli("p1", "get", "/h/replay/goal", "--raw", "output", "--timeout", "5")
        return [
            f"{versioned_name} reached three poles 5 s before the cutoff and is "
            f"{site.list_states('p1')[versioned_name]}; revoke exited with 0"
        ]


run_case(detect_fault)

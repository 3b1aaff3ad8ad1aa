#!/usr/bin/python3 -B
"""`revoke --keep-before now` on a node with no pole in range voids a clip from before the cutoff.

The command warns, but exits with 0. Expected: it fails, or the clip keeps playing.
Control: the node is in range.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "laptop", *POLES]) as site:

        def has_revocation():
            return site.get_reply("p1", "get_generations").get("result", {}).get("revocation")

        site.start_nodes()
        site.publish_clip("crew", "/h/replay/first")
        if not is_control:
            site.partition_nodes("laptop")
        clip = site.publish_clip("crew", "/h/replay/goal", seed=1)
        time.sleep(12)
        revocation = site.run_cli("laptop", "revoke", "keys/crew.cert", "--keep-before", "now")
        if revocation.returncode != 0:
            return ["revoke failed with poles in range"] if is_control else []
        site.heal_partitions()
        require_condition(wait_until(has_revocation, 60), "the revocation did not reach p1")
        time.sleep(3)
        if wait_until(lambda: site.list_states("p1")[clip] == "active", 20):
            return []
        return [f"{clip} reached the poles 12 s before the cutoff, and is not served"]


run_case(detect_fault)

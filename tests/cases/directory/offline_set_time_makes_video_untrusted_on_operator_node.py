#!/usr/bin/python3 -B
"""A clip that reached the poles before they learned of its key's expiry must be archived.

Trigger: the operator's computer is out of range when it runs `set-time`, and rejoins after the clip
was published. Control: it runs `set-time` after it has rejoined.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "operator", "p1", "p2", "p3"]) as site:
        shorten_certificate("crew")
        site.start_nodes()
        site.partition_nodes("operator")
        site.wait_for_neighbors("operator", 0)
        if not is_control:
            site.run_checked("operator", "set-time")
        time.sleep(6)
        versioned_name = site.publish_clip("crew", "/h/replay/goal")
        time.sleep(4)
        site.heal_partitions()
        site.wait_for_neighbors("operator", 3)
        if is_control:
            site.run_checked("operator", "set-time")
        require_condition(
            wait_until(
                lambda: site.get_status("p1")["site_time"]
                == site.get_status("operator")["site_time"],
                40,
            ),
            "site time did not reach p1",
        )
        time.sleep(10)
        states = {node: site.list_states(node).get(versioned_name) for node in ("p1", "operator")}
        export = site.run_cli("operator", "export", "--all", "-o", "archive", "--copy")
        if set(states.values()) == {"active"} and export.returncode == 0:
            return []
        return [
            f"the states of {versioned_name} are {states}; export --all exited with"
            f" {export.returncode}"
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CLI1, DIR13: `revoke` refuses a certificate that this site did not issue.

Trigger: the argument is the previous site's keys/crew.cert. Control: it is this site's.
"""
from harness.case import run_case
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "site", "/h", "--keys", "old-keys", is_quiet=True)
        site.run_checked(
            None, "key", "publisher", "crew", "/h", "--keys", "old-keys", is_quiet=True
        )
        site.start_nodes()
        versioned_name = site.publish_clip("crew", "/h/replay/goal")
        revocation = site.run_cli(
            "p1", "revoke", "keys/crew.cert" if is_control else "old-keys/crew.cert"
        )
        if revocation.returncode == 0 and site.list_states("p1")[versioned_name] == "active":
            return ["revoke exited with 0, and the key 'crew' of this site is still valid"]
        return []


run_case(detect_fault)

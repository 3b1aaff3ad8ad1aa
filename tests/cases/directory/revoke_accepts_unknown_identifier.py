#!/usr/bin/python3 -B
"""`revoke` with a mistyped key identifier exits with 0, and the stolen key stays valid.

Expected: an identifier that no record or route names is refused. Control: the right identifier.
"""
from harness.case import run_case, wait_until
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        clip = site.publish_clip("crew", "/h/replay/goal")
        identifier = site.get_status("crew")["id"]
        if not is_control:
            identifier = f"{int(identifier, 16) ^ 1:016x}"
        if site.run_cli("p1", "revoke", identifier).returncode != 0:
            return ["the right identifier is refused"] if is_control else []
        if wait_until(lambda: site.list_states("p1")[clip] != "active", 5):
            return []
        return [f"revoke {identifier} exited with 0, and the key of 'crew' is still valid"]


run_case(detect_fault)

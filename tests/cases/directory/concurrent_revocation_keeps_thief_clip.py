#!/usr/bin/python3 -B
"""DIR13: a stricter `revoke` on a computer that is out of range has no effect on clips once it
returns.

`revoke --keep-before now` on a pole keeps a clip. The operator then runs plain `revoke` on a
computer that missed the first run. Expected: nothing of the key's is served. Control: the
computer leaves after the first run.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "operator", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        name = site.publish_clip("crew", "/h/clip")
        require_condition(
            wait_until(lambda: name in site.list_states("operator")),
            "the operator's node lacks the clip",
        )
        time.sleep(3)
        if not is_control:
            site.partition_nodes("operator")
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", "now")
        time.sleep(3)
        site.partition_nodes("operator")
        site.run_checked("operator", "revoke", "keys/crew.cert")
        site.heal_partitions()
        if wait_until(lambda: site.list_states("p2")[name] == "untrusted", 60):
            return []
        return [
            "after plain revoke, the gateway answers"
            f" {site.fetch_path('p2', f'/hls{name}/0.m4s').status} for the key's clip"
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR11: a `revoke --keep-before now --erase` that voids and lists nothing returns a replaced
clip.

Trigger: the clip was replaced by a cut, which an earlier `revoke --erase` of its source's key
erased.
Expected: the name stays ended. Control: the second revocation has no --erase.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

NAME, SOURCE = "/h/replay/goal", "/h/replay/match"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "camera", "p1", "p2", "p3"]) as site:

        def is_name_served(output_directory):
            time.sleep(2)
            arguments = ("get", NAME, "--raw", output_directory, "--timeout", 3)
            return site.run_cli("p2", *arguments).returncode == 0

        site.start_nodes()
        replaced_clip = site.publish_clip("crew", NAME)
        site.publish_clip("camera", SOURCE, seed=1, duration_s=4)
        site.run_checked("crew", "cut", SOURCE, NAME, "--last", 2)
        site.run_checked("p1", "revoke", "keys/camera.cert", "--erase", "--yes")
        require_condition(not is_name_served("before"), "the name has not ended")
        erase_options = [] if is_control else ["--erase", "--yes"]
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", "now", *erase_options)
        return [f"the name plays {replaced_clip} again"] if is_name_served("after") else []


run_case(detect_fault)

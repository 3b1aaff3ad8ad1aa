#!/usr/bin/python3 -B
"""DIR13, lifecycle.md "Erasing": with one silent pole, `revoke --keep-before --erase` destroys a
clip that this pole had before the cutoff.

Trigger: a crew publishes a clip at a pole that is cut off, before the cutoff. After the cutoff it
walks to the other poles, and `publish` exits with 0. All clocks are right.
Expected: "While poles are silent, revoke --keep-before --erase neither lists nor erases the
versions ... that their publisher's clock dates before the cutoff". The clip plays once the pole
is back and the command is repeated.
Control: three poles are cut off.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

POLES, CLIP = ["p1", "p2", "p3", "p4", "p5", "p6"], "/h/replay/goal"


def detect_fault(checkout, is_control):
    links = [(a, b) for a in POLES for b in POLES if a < b] + [("crew", "p6"), ("crew", "p1")]
    silent_poles = POLES[3:] if is_control else ["p6"]
    with DirectorySite(checkout, ["crew", *POLES], links) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/early")
        site.partition_nodes("crew", "p6")
        path = create_video("goal.y4m", 2, 1)
        publisher = site.spawn_cli("crew", "publish", CLIP, path, "--preset", "light")
        (clip,) = require_condition(wait_until(lambda: site.list_states("p6", CLIP)), "no record")
        time.sleep(5)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(3)
        site.partition_nodes(*silent_poles)
        site.set_link_loss([("crew", "p1")], 0)
        require_condition(site.finish_cli(publisher).returncode == 0, "publish failed")
        revocation = ("revoke", "keys/crew.cert", "--keep-before", cutoff)
        site.run_checked("p1", *revocation, "--erase", "--yes")
        site.heal_partitions()
        site.wait_for_neighbors("p1", 5)
        time.sleep(5)
        site.run_checked("p1", *revocation)
        site.run_cli("p1", "ls", "--all")
        if site.list_unserved_segments("p1", clip, 1):
            state = site.list_states("p1")[clip]
            return [f"{clip} reached p6 5 s before the cutoff, and is {state}"]
        return []


run_case(detect_fault)

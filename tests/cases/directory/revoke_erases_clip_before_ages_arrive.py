#!/usr/bin/python3 -B
"""DIR13: just after poles rejoin, `revoke --keep-before --erase` destroys a clip that three of them
had acknowledged before the cutoff, although every pole answers.

Trigger: on a chain, the last three poles are cut off. A crew publishes a clip there (status 0),
and after the cutoff walks to the first pole. The operator runs the command on the first pole as
soon as all poles answer.
Expected: the clip is kept.
Control: the operator waits for another 30 s.
"""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES, CLIP = [f"p{index}" for index in range(10)], "/h/replay/goal"


def detect_fault(checkout, is_control):
    links = [*zip(POLES, POLES[1:]), ("crew", POLES[0]), ("crew", POLES[-1])]
    with DirectorySite(checkout, ["crew", *POLES], links) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/early")
        site.partition_nodes("crew", *POLES[-3:])
        clip = site.publish_clip("crew", CLIP, seed=1)
        time.sleep(3)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(3)
        site.partition_nodes(*POLES[-3:])
        site.set_link_loss([("crew", POLES[0])], 0)
        require_condition(wait_until(lambda: site.list_states(POLES[1], CLIP), 30), "no record")
        site.stop_nodes("crew")
        time.sleep(20)
        site.heal_partitions()

        def do_all_poles_answer():
            reply = site.get_reply(POLES[0], "take_inventory", name=None, timeout=1)
            return reply.get("result", {}).get("unreachable_pole_count") == 0

        require_condition(wait_until(do_all_poles_answer, 30), "poles are silent")
        log_event("all poles answer")
        time.sleep(30 if is_control else 0)
        arguments = ("keys/crew.cert", "--keep-before", cutoff, "--erase", "--yes")
        site.run_checked(POLES[0], "revoke", *arguments)
        wait_until(lambda: site.run_cli(POLES[0], "ls", CLIP, "--all") and False, 12, 2)
        if (state := site.list_states(POLES[0])[clip]) != "active":
            return [f"{clip} was in custody 3 s before the cutoff, and is {state}"]
        return []


run_case(detect_fault)

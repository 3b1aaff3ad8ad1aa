#!/usr/bin/python3 -B
"""DIR1, DIR15: clips that were published while their keys were valid stay active after the expiry.

`set-time` sets too late a time, and `--to` corrects it. Later, four keys each publish
a clip and then expire by a forward `set-time`. Trigger: p4 is cut off between the wrong time and
its correction, and returns at the end. Control: it is cut off just after the correction.
Harness: tests/cases/directory.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

KEY_COUNT = 4


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3", "p4"]) as site:
        # Time `index` is just before the end of key `index`, and after the end of the lower ones.
        times = []
        for index in range(KEY_COUNT + 1):
            site.run_checked(None, "key", "publisher", f"day{index}", "/h", is_quiet=True)
            time.sleep(1.1)
            times.append(shorten_certificate(f"day{index}"))
        site.start_nodes()
        site.wait_for_neighbors("p1", 4)
        site.run_checked("p1", "set-time")
        time.sleep(2)
        if not is_control:
            site.partition_nodes("p4")
        site.run_checked("p1", "set-time", "--to", times[0])
        time.sleep(2)
        site.partition_nodes("p4")
        time.sleep(6)
        clips = []
        for index in range(KEY_COUNT):
            clips.append(
                site.publish_clip("crew", f"/h/replay/{index}", "--key", f"keys/day{index}.key")
            )
            time.sleep(2)
            site.run_checked("p1", "set-time", "--to", times[index + 1])
        states = site.list_states("p1")
        require_condition(all(states[clip] == "active" for clip in clips), f"states: {states}")
        site.heal_partitions()
        require_condition(wait_until(lambda: clips[-1] in site.list_states("p4"), 40), "no sync")
        time.sleep(20)
        violations = []
        for node in ("p1", "p2", "p3", "p4"):
            for clip, state in site.list_states(node).items():
                if state != "active":
                    violations.append(f"{node}: {clip} is {state}; expected active")
        if violations:
            site.run_cli("p1", "export", "--all", "--copy", "-o", "archive")
        return violations


run_case(detect_fault)

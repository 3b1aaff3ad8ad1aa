#!/usr/bin/python3 -B
"""DIR11, custody.md "Versions": the earlier clip wins, with right clocks and poles always in range.

A name is published twice within one second, so its version runs ahead of the clock. During a
partition, crew `a` publishes it twice, and then crew `b` once. Expected: the name means the clip of
`b` after the partition. --control leaves 2 s between the first two publications.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/replay/latest"
SIDES = {"a": ["p1", "p2", "p3"], "b": ["p4", "p5", "p6"]}
LINKS = [(crew, pole) for crew, poles in SIDES.items() for pole in poles] + [
    (f"p{index}", f"p{index + 1}") for index in range(1, 6)
]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, [*SIDES, *SIDES["a"], *SIDES["b"]], LINKS) as site:
        site.start_nodes()
        site.publish_clip("a", "/h/source", duration_s=4)
        time.sleep(1 - time.time() % 1)
        commands = []
        for duration_s in (2, 4):
            commands.append(site.spawn_cli("a", "cut", "/h/source", NAME, "--last", duration_s))
            time.sleep(2 if is_control else 0.3)
        require_condition(
            all(site.finish_cli(command).returncode == 0 for command in commands), "a cut failed"
        )
        require_condition(wait_until(lambda: len(site.list_states("b", NAME)) == 2), "no records")
        site.partition_nodes("a", *SIDES["a"])
        for seed, crew in enumerate("aab", 1):
            time.sleep(2)
            last_name = site.publish_clip(crew, NAME, seed=seed)
        site.heal_partitions()
        require_condition(wait_until(lambda: len(site.list_states("p5", NAME)) == 5), "no merge")
        head = site.get_reply("p5", "resolve_name", name=NAME, timeout=5)["result"]
        if head["versioned_name"] == last_name:
            return []
        return [f"the name means {head['versioned_name']}; expected {last_name}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR1, DIR6: a clip that expired before its hand-over is `active` again on its publisher only.

Trigger: a clip with --retention 30 expires with no pole in range. The publisher then meets poles.
Expected: every node lists it as expired. Control: it is published in range.
"""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/replay/goal"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/other", seed=1)
        if not is_control:
            site.partition_nodes("crew")
        site.run_cli(
            "crew",
            "publish",
            NAME,
            create_video("goal.y4m", 4),
            "--preset",
            "light",
            "--retention",
            30,
        )

        def list_node_states():
            return {node: list(site.list_states(node, NAME).values()) for node in site.nodes}

        require_condition(
            wait_until(lambda: list_node_states()["crew"] == ["expired"], 40, 1), "no expiry"
        )
        site.heal_partitions()
        require_condition(wait_until(lambda: list_node_states()["p1"], 30), "p1 has no record")
        time.sleep(12)
        states = list_node_states()
        log_event(states, {**site.get_publication("crew", NAME), "stream": None})
        for node in ("crew", "p1"):
            site.run_cli(node, "get", NAME, "--raw", f"raw-{node}", "--timeout", 2)
        is_expired = all(state == ["expired"] for state in states.values())
        return [] if is_expired else [f"the states are {states}"]


run_case(detect_fault)

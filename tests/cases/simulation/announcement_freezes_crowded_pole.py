#!/usr/bin/python3 -B
"""Three safety announcements freeze the admitted viewers of a crowded pole.

The site is front-row.toml for 56 s, with 1,300 browsers. Expected: `admitted_good_ratio` is at most
0.05 below that of a run with no announcement. --control has 400 browsers.
"""
from harness.case import run_case
from harness.simulation import Simulator, format_announcements

SEED, MAX_RATIO_LOSS = 44, 0.05


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    replacements = {
        "count = 800": f"count = {400 if is_control else 1300}",
        "duration_s = 90": "duration_s = 56",
    }
    scenario = simulator.read_scenario("front-row", replacements)
    reference_ratio, ratio = (
        simulator.run_scenario(scenario + tables, SEED)["admitted_good_ratio"]
        for tables in ("", format_announcements(34, 41, 48))
    )
    return ratio < reference_ratio - MAX_RATIO_LOSS


run_case(detect_fault)

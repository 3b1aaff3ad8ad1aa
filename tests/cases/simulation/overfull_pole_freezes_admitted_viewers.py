#!/usr/bin/python3 -B
"""A pole with more browsers than it can serve freezes those that it has admitted.

The site is layer-herding.toml for 79 s, before its jam, with 270 browsers at each pole. Expected:
`admitted_good_ratio` is at least 0.97. --control has 150 at each pole.
"""
from harness.case import run_case
from harness.simulation import MIN_ADMITTED_GOOD_RATIO, Simulator


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    replacements = {
        "count = 200": f"count = {150 if is_control else 270}",
        "duration_s = 180": "duration_s = 79",
    }
    scenario = simulator.read_scenario("layer-herding", replacements).rsplit("[[faults]]", 1)[0]
    return simulator.run_scenario(scenario, 1)["admitted_good_ratio"] < MIN_ADMITTED_GOOD_RATIO


run_case(detect_fault)

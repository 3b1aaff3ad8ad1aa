#!/usr/bin/python3 -B
"""In a jam, enhancement layers freeze viewers whom base layers alone would serve.

The site is jammed-landing.toml. Expected: the mean `good_session_ratio` of three seeds is at most
0.01 below that with `--layers 1`. --control has no faults.
"""
from statistics import mean

from harness.case import run_case
from harness.simulation import Simulator

SEEDS, MAX_RATIO_LOSS = (911, 912, 913), 0.01


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    scenario = simulator.read_scenario("jammed-landing")
    if is_control:
        scenario = scenario.split("\nfaults = ")[0]

    def measure_good_ratio(layer_count):
        return mean(
            simulator.run_scenario(scenario, seed, "--layers", layer_count)["good_session_ratio"]
            for seed in SEEDS
        )

    return measure_good_ratio(4) < measure_good_ratio(1) - MAX_RATIO_LOSS


run_case(detect_fault)

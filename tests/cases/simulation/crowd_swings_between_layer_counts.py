#!/usr/bin/python3 -B
"""With no fault, a crowd's mean layer count swings up and down.

The site is cache-pressure.toml. Expected: `herd_swing_count` is at most 1. --control publishes only
base layers.
"""
from harness.case import run_case
from harness.simulation import Simulator


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    scenario = simulator.read_scenario("cache-pressure")
    summary = simulator.run_scenario(scenario, 911, "--layers", 1 if is_control else 4)
    return summary["herd_swing_count"] > 1


run_case(detect_fault)

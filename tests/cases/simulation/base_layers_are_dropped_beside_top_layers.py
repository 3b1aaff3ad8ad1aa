#!/usr/bin/python3 -B
"""Under random faults, a node drops a base layer while enhancement layers use its channel.

Each generated site runs with several seeds. Expected: no run violates `base_priority`.
--control publishes only base layers.
"""
from harness.case import run_case
from harness.simulation import Simulator

SITE_SEEDS = (301852, 400252, 301038, 12671, 12465, 13284)
RUNS_PER_SITE = 5


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    for site_seed in SITE_SEEDS:
        scenario = simulator.generate_fault_site(site_seed)
        for seed in range(site_seed, site_seed + RUNS_PER_SITE):
            summary = simulator.run_scenario(scenario, seed, "--layers", 1 if is_control else 4)
            if summary["violations"]["base_priority"]:
                return True
    return False


run_case(detect_fault)

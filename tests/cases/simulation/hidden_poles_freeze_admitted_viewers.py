#!/usr/bin/python3 -B
"""Poles that share an access channel and cannot hear each other freeze admitted viewers.

The site is narrow-channels.toml. Expected: `admitted_good_ratio` is at least 0.97.
--control has nine access channels of 150 Mbit/s, the default.
"""
from harness.case import run_case
from harness.simulation import MIN_ADMITTED_GOOD_RATIO, Simulator


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    replacements = {"channels = 4\nunicast_mbps = 72\n": ""} if is_control else {}
    scenario = simulator.read_scenario("narrow-channels", replacements)
    return simulator.run_scenario(scenario, 911)["admitted_good_ratio"] < MIN_ADMITTED_GOOD_RATIO


run_case(detect_fault)

#!/usr/bin/python3 -B
"""On overloaded access channels, safety announcements take over 5 s or never arrive.

The site is main-stage.toml for 56 s, on four channels of 72 Mbit/s. Expected: every connected page
has each announcement within 5 s. --control has a fifth of the audience.
"""
from harness.case import run_case
from harness.simulation import Simulator, format_announcements


def detect_fault(checkout, is_control):
    simulator = Simulator(checkout)
    scenario = simulator.read_scenario("main-stage", {"duration_s = 90": "duration_s = 56"})
    scenario += "\n[radio.access]\nchannels = 4\nunicast_mbps = 72\n"
    scenario += format_announcements(34, 41, 48)
    summary = simulator.run_scenario(scenario, 44, "--audience-scale", 0.2 if is_control else 1)
    return summary["announcements"]["on_time_ratio"] < 1


run_case(detect_fault)

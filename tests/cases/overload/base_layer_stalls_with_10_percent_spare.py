#!/usr/bin/python3 -B
"""Two feeds stall on lossless paths whose raw goodput is 1.1 times their base layers (K45).

--control lowers the base layer to 60% of the raw goodput.
"""

from pathlib import Path

from harness.case import run_case
from harness.emulation import run_emulation

# Site 77235 of bench/spare_capacity.py, which derives a base layer of 788 kbps for a margin of 10%.
SCENARIO = Path(__file__).with_suffix(".toml").read_text()


def detect_fault(checkout, is_control):
    summary = run_emulation(checkout, SCENARIO.replace("788", "520") if is_control else SCENARIO)
    return summary["bad_session_counts"]["stall"] != 0


run_case(detect_fault)

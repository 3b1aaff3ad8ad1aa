#!/usr/bin/python3 -B
"""A jam and loss on a side branch freeze the main field, with base layers alone (K26).

The collapse is probabilistic, so the script makes up to 2 runs. --control leaves out the faults.
"""

from pathlib import Path

from harness.case import run_case
from harness.emulation import run_emulation

SCENARIO = Path(__file__).with_suffix(".toml").read_text()


def detect_fault(checkout, is_control):
    scenario = SCENARIO.partition("faults =")[0] if is_control else SCENARIO
    # Only crowd3 and some walking viewers are behind the faults.
    return not all(
        run_emulation(checkout, scenario, "--layers", "1", "--audience-scale", "0.2")[
            "good_session_ratio"
        ]
        > 0.7
        for _ in range(1 if is_control else 2)
    )


run_case(detect_fault)

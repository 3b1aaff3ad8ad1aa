#!/usr/bin/python3 -B
"""A jam and loss on a side branch freeze the main field, with base layers alone (K26).

The collapse is probabilistic, so the script makes up to 2 runs. --control leaves out the faults.
"""

from pathlib import Path

from emulation_harness import run_emulation
from mesh_harness import run_script

SCENARIO = Path(__file__).with_suffix(".toml").read_text()


def check_behavior(checkout, is_control):
    scenario = SCENARIO.partition("faults =")[0] if is_control else SCENARIO
    # Only crowd3 and some walking viewers are behind the faults.
    return all(
        run_emulation(checkout, scenario, "--layers", "1", "--audience-scale", "0.2")[
            "good_session_ratio"
        ]
        > 0.7
        for _ in range(1 if is_control else 2)
    )


run_script(check_behavior)

#!/usr/bin/python3 -B
"""K51: on a saturated backbone, three poles acknowledge some base layers only after 15 s.

This case runs in the simulator. Expected: `custody_ack_ratio.base` is 1 on long-range.toml.
--control runs smoke.toml.
"""
import json
import subprocess
from pathlib import Path

from harness.case import run_case


def detect_fault(checkout, is_control):
    scenario = checkout / "scenarios" / ("smoke.toml" if is_control else "long-range.toml")
    options = "--seed 7 --threads 2 --skip-audit --output output".split()
    subprocess.run([checkout / "build/bin/ridgecast", "simulate", scenario, *options], check=True)
    ratios = json.loads(Path("output/summary.json").read_text())["custody_ack_ratio"]
    return ratios["base"] != 1 and f"custody_ack_ratio is {ratios}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""K51: on a saturated backbone, three poles acknowledge some base layers only after 15 s.

This case runs in the simulator. Expected: `custody_ack_ratio.base` is 1 on long-range.toml.
--control runs smoke.toml.
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

checkout = Path(sys.argv[1])
scenario = checkout / "scenarios" / ("smoke.toml" if "--control" in sys.argv else "long-range.toml")
with tempfile.TemporaryDirectory() as output_directory:
    command = [
        checkout / "build/bin/ridgecast",
        "simulate",
        scenario,
        "--seed",
        "7",
        "--threads",
        "2",
    ]
    if subprocess.run([*command, "--skip-audit", "--output", output_directory]).returncode != 0:
        sys.exit(2)
    ratios = json.loads(Path(output_directory, "summary.json").read_text())["custody_ack_ratio"]
print(ratios)
sys.exit(0 if ratios["base"] == 1 else 1)

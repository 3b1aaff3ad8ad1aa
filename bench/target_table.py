#!/usr/bin/env python3
"""Runs the scenarios that have targets, and prints each metric's worst seed as a Markdown table."""

import argparse
import re
import sys
from dataclasses import replace

from comparison import format_table
from runs import REPOSITORY_ROOT, Run, Runner, add_runner_arguments
from scenario_table import format_metric_cells

# The scenario, the audience's scale and whether poles capture. The longest runs are first.
CASES = [
    ("festival-large", 1, True),
    ("festival-full", 3, True),
    ("settled-crowd", 1, True),
    ("festival-full", 1.8, True),
    ("festival-full", 1.35, True),
    ("flash-crowd", 1, True),
    ("unlimited-backbone", 1, True),
    ("festival-full", 1, True),
    ("festival-full", 1, False),
    ("restart-under-load", 1, True),
    ("festival-long-tail", 1, True),
    ("many-cameras", 1, True),
    ("open-festival", 1, True),
    ("arrival-burst", 1, True),
    ("arrival-burst", 1, False),
    ("overloaded-backbone", 1, True),
    ("overloaded-backbone", 1, False),
    ("overfull-poles", 1, True),
    ("main-stage", 1, True),
    ("main-stage-failure", 1, True),
    ("reluctant-phones", 1, True),
    ("edge-rates", 1, True),
    ("narrow-channels", 1, True),
    ("front-row", 1, True),
    ("festival-1000", 1, True),
    ("peak-faults", 1, True),
    ("jam-detour", 1, True),
]
# The key in summary.json, the function that selects the worst seed, and the number format.
COLUMNS = {
    "good": ("good_session_ratio", min, ".3f"),
    "admitted": ("admitted_good_ratio", min, ".3f"),
    "kbps": ("played_kbps.mean", min, ".0f"),
    "delay, s": ("live_delay_s.p50", max, ".1f"),
    "recovery, s": ("recovery_s", max, ".0f"),
    "thinned": ("thinned_ratio", max, ".2f"),
    "switches": ("layer_switches_per_min.mean", max, ".1f"),
}


def list_cases() -> dict[str, Run]:
    return {
        f"{name}{f' x{scale}' if scale != 1 else ''}{'' if has_capture else ', no capture'}": Run(
            REPOSITORY_ROOT / f"scenarios/{name}.toml",
            "ridgecast" if has_capture else "ridgecast-capture",
            seed=0,
            audience_scale=scale,
            client="browser",
        )
        for name, scale, has_capture in CASES
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--only", default="", help="a pattern for the rows' names")
    parser.add_argument("--threads", type=int, default=2, help="threads of each simulation")
    add_runner_arguments(parser, "out/targets")
    options = parser.parse_args()
    rows = {
        label: [replace(run, seed=seed) for seed in options.seeds]
        for label, run in list_cases().items()
        if re.search(options.only, label)
    }
    if not rows:
        parser.error(f"--only '{options.only}' matches none of: {'; '.join(list_cases())}")
    all_runs = [run for runs in rows.values() for run in runs]
    results = Runner(options, options.threads).execute_runs(all_runs)
    table = [["scenario", *COLUMNS, "violations"]]
    for label, runs in rows.items():
        if all(run in results for run in runs):
            summaries = [results[run] for run in runs]
            table.append([label, *format_metric_cells(summaries, [*COLUMNS.values()])])
    print(format_table(table))
    return 0 if len(results) == len(all_runs) else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs random sites whose base layers leave little spare capacity, and prints how many stall."""

import argparse
import json
import subprocess
from pathlib import Path

from margin_site import LAYOUT_NAMES, MarginSite
from runs import Run, Runner, Summary, add_runner_arguments, count_violations

CALIBRATED_PERCENT = 10
MAX_STARTUP_S = 4
COLLAPSED_STALL_RATIO = 0.3


def write_scenario(options: argparse.Namespace, seed: int, percent: int, base_kbps: int) -> Path:
    path: Path = options.output / f"site{seed}-{percent}.toml"
    path.write_text(MarginSite(seed).generate_toml(base_kbps))
    return path


def find_base_kbps(options: argparse.Namespace, seed: int) -> int:
    """Returns the base rate that leaves CALIBRATED_PERCENT of spare capacity."""
    program = options.program.parent.parent / "bench-bin/max_base_rate"
    scenario = write_scenario(options, seed, CALIBRATED_PERCENT, 300)
    paths = json.dumps(MarginSite(seed).list_paths())
    return int(subprocess.check_output([program, scenario, paths]))


def measure_site(runner: Runner, options: argparse.Namespace, seed: int) -> dict[int, Summary]:
    capacity_kbps = find_base_kbps(options, seed) * (100 + CALIBRATED_PERCENT)
    summaries = {}
    for percent in options.percentages:
        scenario = write_scenario(options, seed, percent, capacity_kbps // (100 + percent))
        summaries[percent] = runner.execute_run(
            Run(scenario, "ridgecast", seed, client=options.client)
        )
    return summaries


def format_row(layout_name: str, percent: int, summaries: list[Summary]) -> str:
    stall_ratios = [summary["stall_ratio"]["p99"] for summary in summaries]
    startups = [summary["startup_s"]["p99"] for summary in summaries]
    return (
        f"| {layout_name} | {percent}% | {len(summaries)} | {stall_ratios.count(0)}"
        f" | {sum(ratio > COLLAPSED_STALL_RATIO for ratio in stall_ratios)}"
        f" | {max(stall_ratios):.1%} | {sum(startup <= MAX_STARTUP_S for startup in startups)}"
        f" | {max(startups):.1f} | {sum(map(count_violations, summaries))} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=60)
    parser.add_argument("--percentages", type=int, nargs="+", default=[CALIBRATED_PERCENT])
    parser.add_argument("--client", choices=["browser", "node"], default="browser")
    add_runner_arguments(parser, "out/spare-capacity")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    runner = Runner(options, threads_per_run=1)
    seeds = range(options.first_seed, options.first_seed + options.count)
    results = runner.map_jobs(lambda seed: measure_site(runner, options, seed), seeds)
    print(
        "| layout | spare | sites | with no stall | collapsed | worst stall ratio"
        f" | started within {MAX_STARTUP_S} s | worst startup, s | violations |"
    )
    print("| --- " * 9 + "|")
    for percent in options.percentages:
        for name in LAYOUT_NAMES:
            rows = [
                results[seed][percent] for seed in seeds if MarginSite(seed).layout_name == name
            ]
            if rows:
                print(format_row(name, percent, rows))


if __name__ == "__main__":
    main()

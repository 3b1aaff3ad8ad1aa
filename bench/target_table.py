#!/usr/bin/env python3
"""Runs the scenarios that have targets, and prints each metric's worst seed in Markdown tables.

A figure that misses its target is bold. Finished simulations are reused.
"""

import argparse
import re
import sys
from dataclasses import replace
from pathlib import Path

from comparison import compute_score, format_table, get_good_ratio, get_kbps, list_cdn_runs
from random_site import format_toml
from runs import REPOSITORY_ROOT, Run, Runner, Summary, add_runner_arguments, load_scenario
from scenario_table import count_viewers, format_metric_cells, list_values
from target_cases import COLUMNS, TABLES, Case


def write_scenario(case: Case, output_directory: Path) -> Path:
    """Returns the path of the case's scenario, which is a copy if the case replaces settings."""
    path = REPOSITORY_ROOT / f"scenarios/{case.scenario}.toml"
    if not case.settings:
        return path
    site = load_scenario(path)
    for key, value in case.settings.items():
        *table_names, name = key.split(".")
        table = site
        for table_name in table_names:
            table = table.setdefault(table_name, {})
        table[name] = value
    path = output_directory / f"{case.scenario}-{case.variant.replace(' ', '-')}.toml"
    path.write_text(format_toml(site))
    return path


def list_variants(case: Case, options: argparse.Namespace) -> list[list[Run]]:
    """Returns the sets of runs, with one run for each seed, of which the row shows the best."""
    run = Run(write_scenario(case, options.output), "ridgecast", seed=0, client="browser")
    run = replace(run, **case.arguments)
    variants = list_cdn_runs(run) if run.strategy == "cdn" else [run]
    return [[replace(variant, seed=seed) for seed in options.seeds] for variant in variants]


def format_row(case: Case, columns: list[str], variants: list[list[Summary]]) -> list[str]:
    summaries = max(
        variants,
        key=lambda runs: compute_score(min(map(get_good_ratio, runs)), min(map(get_kbps, runs))),
    )
    cells = format_metric_cells(summaries, [COLUMNS[column][1:] for column in columns])
    for index, column in enumerate(columns):
        if (target := case.targets.get(column)) is None:
            continue
        _, key, select_worst, _ = COLUMNS[column]
        values = list_values(summaries, key)
        is_met = len(values) == len(summaries) and select_worst(*values, target) == target
        cells[index] = f"{cells[index] if is_met else f'**{cells[index]}**'} ({target:,g})"
    suffix = f" with `--layers {summaries[0]['layer_count']}`" if len(variants) > 1 else ""
    return [case.get_label() + suffix, *cells]


def estimate_cost(run: Run) -> float:
    duration_s = float(load_scenario(run.scenario)["duration_s"])
    return count_viewers(run.scenario, run.audience_scale) * duration_s


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--only", default="", help="a pattern for the rows' names")
    parser.add_argument("--threads", type=int, default=2, help="threads of each simulation")
    add_runner_arguments(parser, "out/targets")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    cases = {case.get_label(): case for _, _, table_cases in TABLES for case in table_cases}
    variants = {
        label: list_variants(case, options)
        for label, case in cases.items()
        if re.search(options.only, label)
    }
    if not variants:
        parser.error(f"--only '{options.only}' matches none of: {'; '.join(cases)}")
    all_runs = [run for row in variants.values() for runs in row for run in runs]
    # Starting with the longest runs keeps all cores busy until the end.
    all_runs.sort(key=estimate_cost, reverse=True)
    results = Runner(options, options.threads).execute_runs(all_runs)
    summaries = {
        label: [[results[run] for run in runs] for runs in row]
        for label, row in variants.items()
        if all(run in results for runs in row for run in runs)
    }
    for title, columns, table_cases in TABLES:
        rows = [
            format_row(case, columns, summaries[case.get_label()])
            for case in table_cases
            if case.get_label() in summaries
        ]
        if rows:
            headings = ["scenario", *(COLUMNS[column][0] for column in columns), "violations"]
            print(f"## {title}\n\n{format_table([headings, *rows])}\n")
    return 0 if len(results) == len(all_runs) else 1


if __name__ == "__main__":
    sys.exit(main())

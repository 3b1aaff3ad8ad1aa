#!/usr/bin/env python3
"""Runs each scenario with browsers, with nodes and with the baselines, and prints a Markdown table.

Finished simulations are reused, so an interrupted command resumes where it stopped.
"""

import argparse
import itertools
import math
import sys
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from comparison import (
    TARGET_GOOD_RATIO,
    compute_geometric_mean,
    compute_score,
    create_control_run,
    format_table,
    get_good_ratio,
    get_kbps,
    list_cdn_runs,
    passes_control,
)
from runs import (
    REPOSITORY_ROOT,
    Run,
    RunError,
    Runner,
    Summary,
    add_runner_arguments,
    count_violations,
    load_scenario,
)

MAX_DEFAULT_DURATION_S = 600
MAX_DEFAULT_PHONE_COUNT = 5000
BASELINES = ["ndn", "cdn"]
MIN_AUDIENCE_SCALE = 1 / 64
# The capacity search ends when the passing and the failing scale are within this factor.
SCALE_PRECISION = 1.1

# The key in summary.json, the function that selects the worst seed, and the number format.
METRIC_COLUMNS = [
    ("good_session_ratio", min, ".3f"),
    ("worst_feed_good_ratio", min, ".3f"),
    ("played_kbps.mean", min, ",.0f"),
    ("worst_feed_kbps", min, ",.0f"),
    ("startup_s.p50", max, ".2f"),
    ("custody_ack_ratio.base", min, ".3f"),
]


Results = dict[Run, Summary]


@dataclass
class Row:
    runs: list[Run]  # One for each seed.
    has_control: bool = False

    def list_variants(self) -> list[list[Run]]:
        """Returns the sets of runs of which the row shows the best."""
        if self.runs[0].strategy != "cdn":
            return [self.runs]
        return [list(runs) for runs in zip(*map(list_cdn_runs, self.runs))]

    def list_all_runs(self) -> list[Run]:
        controls = [create_control_run(run) for run in self.runs if self.has_control]
        return [*itertools.chain(*self.list_variants()), *controls]

    def get_labels(self) -> tuple[str, str, str]:
        run = self.runs[0]
        return run.scenario.stem, run.strategy, "browser" if run.strategy == "cdn" else run.client


def list_rows(options: argparse.Namespace) -> list[Row]:
    rows = []
    for scenario, strategy in itertools.product(options.scenarios, options.strategies):
        if strategy in BASELINES:
            seeds = options.baseline_seeds or options.seeds
            rows.append(Row([Run(scenario, strategy, seed) for seed in seeds]))
            continue
        is_ad_hoc = load_scenario(scenario).get("radio", {}).get("access", {}).get("channels") == 0
        for client in options.clients:
            if client == "node" or not is_ad_hoc:
                runs = [Run(scenario, strategy, seed, client=client) for seed in options.seeds]
                rows.append(Row(runs, has_control=not options.skip_control))
    return rows


def list_values(summaries: list[Summary], key: str) -> list[float]:
    group, _, member = key.partition(".")
    values = [summary[group] for summary in summaries]
    if member:
        values = [value and value[member] for value in values]
    return [value for value in values if value is not None]


def format_metric_cells(
    summaries: list[Summary], columns: list[tuple[str, Any, str]] = METRIC_COLUMNS
) -> list[str]:
    cells = []
    for key, select_worst, number_format in columns:
        values = list_values(summaries, key)
        cells.append(format(select_worst(values), number_format) if values else "-")
    is_valid = all(summary["valid"] for summary in summaries)
    return [*cells, str(sum(map(count_violations, summaries))) if is_valid else "not valid"]


def format_ratios(values: dict[tuple[str, str, str], float], quantity: str) -> str:
    """`values` maps the labels of a row to `quantity` for its worst seed."""
    text = ""
    for selected_client in ("browser", "node"):
        ratios = {}
        for (scenario, strategy, client), value in values.items():
            baseline = max(
                values.get((scenario, "ndn", "node"), 0),
                values.get((scenario, "cdn", "browser"), 0),
            )
            if (strategy, client) == ("ridgecast", selected_client) and baseline > 0:
                ratios[scenario] = value / baseline
        if ratios:
            details = ", ".join(f"{scenario} {ratio:.2f}x" for scenario, ratio in ratios.items())
            text += f"\n\n{quantity} with {selected_client}s, against the highest of any baseline:"
            text += f" {details}; geometric mean {compute_geometric_mean([*ratios.values()]):.2f}x."
    return text


def format_control_cell(row: Row, results: Results) -> str:
    if not row.has_control:
        return "-"
    controls = [results[create_control_run(run)] for run in row.runs]
    has_passed = all(map(passes_control, (results[run] for run in row.runs), controls))
    return f"{min(map(get_good_ratio, controls)):.3f}, {'passed' if has_passed else 'FAILED'}"


def format_metrics(rows: list[Row], results: Results) -> str:
    metric_names = [f"`{key}`" for key, _, _ in METRIC_COLUMNS]
    table = [
        ["scenario", "strategy", "client", "layers", *metric_names, "violations", "control run"]
    ]
    highest_rates = {}
    for row in rows:
        variants = [[results[run] for run in runs] for runs in row.list_variants()]
        rates = [min(map(get_kbps, summaries)) for summaries in variants]
        scores = [
            compute_score(min(map(get_good_ratio, summaries)), rate)
            for summaries, rate in zip(variants, rates)
        ]
        highest_rates[row.get_labels()] = max(rates)
        # cdn has a second row if its highest bit rate costs good sessions.
        for index in dict.fromkeys([scores.index(max(scores)), rates.index(max(rates))]):
            summaries = variants[index]
            cells = [str(summaries[0]["layer_count"]), *format_metric_cells(summaries)]
            table.append([*row.get_labels(), *cells, format_control_cell(row, results)])
    return format_table(table) + format_ratios(highest_rates, "`played_kbps.mean`")


def print_metrics(runner: Runner, rows: list[Row], is_cached_only: bool) -> None:
    """Raises RunError, after printing the other rows, if a run of some row has no result."""
    runs = [run for row in rows for run in row.list_all_runs()]
    if is_cached_only:
        results = {run: summary for run in runs if (summary := runner.load_summary(run))}
    else:
        # Starting with the longest runs keeps all cores busy until the end.
        results = runner.execute_runs(sorted(runs, key=lambda run: -count_viewers(run.scenario, 1)))
    complete_rows = [row for row in rows if set(row.list_all_runs()) <= results.keys()]
    print(format_metrics(complete_rows, results))
    if len(complete_rows) < len(rows):
        raise RunError(
            f"{len(rows) - len(complete_rows)} rows are left out because a run has no result"
        )


def find_capacity(runner: Runner, run: Run, max_scale: float) -> float:
    """Returns the highest audience scale found to reach TARGET_GOOD_RATIO, or 0."""
    passing, failing, scale = 0.0, math.inf, min(1.0, max_scale)
    while (
        scale >= MIN_AUDIENCE_SCALE and passing < max_scale and failing > passing * SCALE_PRECISION
    ):
        summary = runner.execute_run(replace(run, audience_scale=scale))
        if summary["valid"] and (summary["good_session_ratio"] or 0) >= TARGET_GOOD_RATIO:
            passing = scale
        else:
            failing = scale
        scale = min(math.sqrt(passing * failing), 2 * passing, max_scale) if passing else scale / 2
    return passing


def count_viewers(scenario: Path, audience_scale: float) -> int:
    groups = load_scenario(scenario).get("audience", [])
    return sum(int(group["count"] * audience_scale + 0.5) for group in groups if group.get("watch"))


def print_capacities(runner: Runner, rows: list[Row], max_scale: float) -> None:
    # cdn serves the most viewers with its lowest rendition alone.
    run_lists = [row.list_variants()[0] for row in rows]
    scales = runner.map_jobs(
        lambda run: find_capacity(runner, run, max_scale), list(itertools.chain(*run_lists))
    )
    heading = f"viewers at `good_session_ratio` >= {TARGET_GOOD_RATIO}"
    table = [["scenario", "strategy", "client", heading, "each seed"]]
    worst_counts: dict[tuple[str, str, str], float] = {}
    for row, runs in zip(rows, run_lists):
        counts = [count_viewers(run.scenario, scales[run]) for run in runs]
        prefix = ">= " if all(scales[run] >= max_scale for run in runs) else ""
        table.append(
            [
                *row.get_labels(),
                f"{prefix}{min(counts):,}",
                " / ".join(f"{count:,}" for count in counts),
            ]
        )
        worst_counts[row.get_labels()] = min(counts)
    print(format_table(table) + format_ratios(worst_counts, "Viewers"))


def list_default_scenarios() -> list[Path]:
    """Returns the bundled scenarios of which one run takes minutes, not hours."""
    scenarios = {
        path: load_scenario(path) for path in (REPOSITORY_ROOT / "scenarios").glob("*.toml")
    }
    return sorted(
        path
        for path, scenario in scenarios.items()
        if scenario["duration_s"] <= MAX_DEFAULT_DURATION_S
        and sum(group["count"] for group in scenario["audience"]) <= MAX_DEFAULT_PHONE_COUNT
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, default=list_default_scenarios())
    parser.add_argument("--strategies", nargs="+", default=["ridgecast", *BASELINES])
    parser.add_argument(
        "--clients", nargs="+", choices=["browser", "node"], default=["browser", "node"]
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--baseline-seeds", nargs="+", type=int, help="default: --seeds")
    parser.add_argument("--skip-control", action="store_true", help="omit the runs with one layer")
    parser.add_argument(
        "--cached-only",
        action="store_true",
        help="run nothing, and print the rows that are complete",
    )
    parser.add_argument("--threads", type=int, default=1, help="threads for each simulation")
    parser.add_argument(
        "--capacity",
        action="store_true",
        help="search for the largest audience that is served well",
    )
    parser.add_argument("--max-scale", type=float, default=8, help="the limit of that search")
    add_runner_arguments(parser, "out/bench")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    runner = Runner(options, options.threads)
    print(f"Each figure is the worst of seeds {', '.join(map(str, options.seeds))}.")
    if options.baseline_seeds:
        print(f"The baselines use seeds {', '.join(map(str, options.baseline_seeds))}.")
    print()
    try:
        if options.capacity:
            print_capacities(runner, list_rows(options), options.max_scale)
        else:
            print_metrics(runner, list_rows(options), options.cached_only)
    except RunError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Draws the README's chart from the finished runs of scenario_table.py.

Ridgecast's bars are its worst seed, and cdn's its best number of renditions on the first seed.
"""

import argparse
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from comparison import compute_score, get_good_ratio, get_kbps, list_cdn_runs
from runs import REPOSITORY_ROOT, Run, Runner, Summary, add_runner_arguments


def measure_scenario(runner: Runner, scenario: Path, seeds: list[int]) -> dict[str, list[Summary]]:
    runs = [Run(scenario, "ridgecast", seed, client="browser") for seed in seeds]
    best_cdn_summary = max(
        map(runner.execute_run, list_cdn_runs(Run(scenario, "cdn", seeds[0]))),
        key=lambda summary: compute_score(get_good_ratio(summary), get_kbps(summary)),
    )
    return {
        "Ridgecast": list(map(runner.execute_run, runs)),
        "a caching proxy on each pole (cdn)": [best_cdn_summary],
    }


def plot_results(results: dict[str, dict[str, list[Summary]]], path: Path) -> None:
    figure = Figure(figsize=(10, 1 + 0.5 * len(results)), layout="constrained")
    metrics = [("good sessions, %", get_good_ratio, 100, "%.1f"), ("kbps", get_kbps, 1, "%.0f")]
    for axes, (title, get_value, scale, label_format) in zip(
        figure.subplots(1, 2, sharey=True), metrics
    ):
        for index, label in enumerate(next(iter(results.values()))):
            values = [scale * min(map(get_value, row[label])) for row in results.values()]
            positions = [row_index + 0.4 * index - 0.2 for row_index in range(len(results))]
            bars = axes.barh(positions, values, 0.4, label=label)
            axes.bar_label(bars, fmt=label_format, padding=3)
        axes.set(title=title, ylim=(len(results) - 0.5, -0.5))
        axes.set_yticks(range(len(results)), list(results))
        axes.margins(x=0.12)
    figure.legend(*axes.get_legend_handles_labels(), loc="lower right", bbox_to_anchor=(0.99, 0.08))
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_runner_arguments(parser, "out/bench")
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--plot", type=Path, default=REPOSITORY_ROOT / "docs/images/results.png")
    options = parser.parse_args()
    runner = Runner(options, threads_per_run=options.cores)
    results = {
        path.stem: measure_scenario(runner, path, options.seeds) for path in options.scenarios
    }
    plot_results(results, options.plot)


if __name__ == "__main__":
    main()

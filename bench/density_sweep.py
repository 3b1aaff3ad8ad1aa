#!/usr/bin/python3
"""Plots sessions, picture and control airtime against interference range and pole count.

Each point is scenarios/festival-1000.toml with other backbone ranges or another grid. A grid keeps
its spacing, so positions and audiences scale with it. It needs Debian's python3-matplotlib.
"""

import argparse
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from matplotlib.figure import Figure  # type: ignore[import]

from comparison import format_table, get_good_ratio, get_kbps
from random_site import format_toml
from runs import REPOSITORY_ROOT, Run, Runner, Summary, add_runner_arguments, load_scenario


class Point(NamedTuple):
    column_count: int
    row_count: int
    range_m: int
    interference_range_m: int

    def get_pole_count(self) -> int:
        return self.column_count * self.row_count


# The first, second and last are festival-1000, open-field and long-range.
RANGE_POINTS = [
    Point(20, 20, range_m, interference_range_m)
    for range_m, interference_range_m in [(90, 130), (90, 275), (150, 390), (200, 500)]
]
SIZE_POINTS = [Point(columns, rows, 90, 275) for columns, rows in [(10, 10), (20, 20), (40, 25)]]


def get_control_percent(summary: Summary) -> float:
    return 100 * float(summary["airtime_account"]["backbone"]["busiest_share"]["control"]["total"])


METRICS: dict[str, Callable[[Summary], float]] = {
    "good sessions": get_good_ratio,
    "played kbps": get_kbps,
    "control airtime at the busiest pole, %": get_control_percent,
}


def write_scenario(point: Point, directory: Path) -> Path:
    site = load_scenario(REPOSITORY_ROOT / "scenarios/festival-1000.toml")
    grid = site["relays"]["grid"]
    scales = (point.column_count / grid["columns"], point.row_count / grid["rows"])

    def scale_position(position: list[float]) -> list[float]:
        return [coordinate * scale for coordinate, scale in zip(position, scales)]

    grid.update(columns=point.column_count, rows=point.row_count)
    site["radio"] = {
        "backbone": {"range_m": point.range_m, "interference_range_m": point.interference_range_m}
    }
    for source in site["cameras"] + site["clips"]:
        source["position"] = scale_position(source["position"])
    for group in site["audience"]:
        if "area" in group:
            group["area"]["center"] = scale_position(group["area"]["center"])
        else:
            group["count"] = round(group["count"] * scales[0] * scales[1])
    path = directory / f"poles{point.get_pole_count()}-reach{point.interference_range_m}.toml"
    path.write_text(format_toml(site))
    return path


def plot_results(results: dict[Point, list[Summary]], path: Path) -> None:
    """Draws a dot for each run, and a line through the means."""
    figure = Figure(figsize=(11, 6), layout="constrained")
    sweeps: list[tuple[str, dict[int, Point]]] = [
        ("interference range, m (400 poles)", {p.interference_range_m: p for p in RANGE_POINTS}),
        ("poles (275 m interference range)", {p.get_pole_count(): p for p in SIZE_POINTS}),
    ]
    for row, (label, points) in zip(figure.subplots(len(sweeps), len(METRICS)), sweeps):
        for axes, (title, get_value) in zip(row, METRICS.items()):
            values = {x: list(map(get_value, results[point])) for x, point in points.items()}
            axes.plot(list(values), [sum(ys) / len(ys) for ys in values.values()])
            for x, ys in values.items():
                axes.plot([x] * len(ys), ys, "o", color="C0", markersize=4)
            axes.set(title=title, xlabel=label, xticks=list(values))
            axes.set_ylim(bottom=None if get_value is get_good_ratio else 0)
            axes.grid(alpha=0.3)
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_runner_arguments(parser, "results/density")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--client", choices=["browser", "node"], default="browser")
    parser.add_argument("--plot", type=Path, default=REPOSITORY_ROOT / "out/density.png")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    # The largest site starts first, because it takes longest.
    points = sorted({*RANGE_POINTS, *SIZE_POINTS}, reverse=True)
    paths = {point: write_scenario(point, options.output) for point in points}
    runs = {
        Run(paths[point], "ridgecast", seed, client=options.client): point
        for point in points
        for seed in options.seeds
    }
    runner = Runner(options, threads_per_run=1)
    results: dict[Point, list[Summary]] = {point: [] for point in points}
    rows = [["scenario", "seed", *METRICS]]
    for run, summary in runner.map_jobs(runner.execute_run, list(runs)).items():
        results[runs[run]].append(summary)
        figures = [f"{get_value(summary):.4g}" for get_value in METRICS.values()]
        rows.append([run.scenario.stem, str(run.seed), *figures])
    print(format_table(rows))
    plot_results(results, options.plot)


if __name__ == "__main__":
    main()

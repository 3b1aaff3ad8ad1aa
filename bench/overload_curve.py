#!/usr/bin/python3
"""Raises one load at a time on the site of arrival-burst until base layers no longer fit.

For each point it prints the good sessions beside the share of the viewers whose base layers fit
the roofline with a half busy and a fully busy backbone.
It needs PuLP (Debian: python3-pulp).
"""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from comparison import format_table, get_good_ratio
from random_site import format_toml
from roofline import count_viewers, solve_rates
from runs import REPOSITORY_ROOT, Run, Runner, add_runner_arguments, count_violations, load_scenario
from site_load import Site, SiteLoad

FIRST_TAP_S = 25
WATCH_TIME_S = 35
CLIP_COUNT = 40
MODELS = ["50% busy", "100% busy"]


@dataclass(frozen=True)
class Point:
    camera_count: int = 12
    replay_viewer_count: int = 0
    interference_range_m: int = 275
    arrival_time_s: int = 20

    def get_name(self) -> str:
        return (
            f"cameras{self.camera_count}-replays{self.replay_viewer_count}"
            f"-range{self.interference_range_m}-arrival{self.arrival_time_s}"
        )


SWEEPS = {
    "camera_count": [12, 18, 24, 36, 60],
    "replay_viewer_count": [50, 150, 400],
    "interference_range_m": [200, 350, 450, 800],
    "arrival_time_s": [10, 5, 2, 1],
}


def write_scenario(point: Point, directory: Path) -> Path:
    site = load_scenario(REPOSITORY_ROOT / "scenarios/arrival-burst.toml")
    grid = site["relays"]["grid"]
    generator = random.Random(1)

    def draw_position() -> list[int]:
        return [generator.randrange((grid["columns"] - 1) * grid["spacing_m"]) for _ in range(2)]

    last_tap_s = FIRST_TAP_S + point.arrival_time_s
    site["duration_s"] = last_tap_s + WATCH_TIME_S
    site["radio"]["backbone"]["interference_range_m"] = point.interference_range_m
    site["audience"][0]["start_s"] = [FIRST_TAP_S, last_tap_s]
    for index in range(len(site["cameras"]), point.camera_count):
        name = f"/hartwell/live/camera{index}"
        site["cameras"].append({"name": name, "position": draw_position()})
    if point.replay_viewer_count > 0:
        clip = {"publish_at_s": 3, "length_s": 16, "count": CLIP_COUNT // 4, "interval_s": 1}
        site["clips"] = [
            {"name": f"/hartwell/replay/crew{index}", "position": draw_position(), **clip}
            for index in range(4)
        ]
        site["audience"].append(
            {
                "name": "replays",
                "count": point.replay_viewer_count,
                "watch": ["/hartwell/replay/*"],
                "start_s": [FIRST_TAP_S, last_tap_s],
                "watch_s": [16, 20],
            }
        )
    path = directory / f"{point.get_name()}.toml"
    path.write_text(format_toml(site))
    return path


def compute_fitting_ratios(path: Path) -> list[float]:
    """Returns, for each of MODELS, the share of the peak audience whose base layers fit."""
    site = Site(path)
    capture_ratio = site.settings["backbone"]["capture_ratio"]
    loads = [SiteLoad(site, snapshot, capture_ratio) for snapshot in site.demand["snapshots"]]
    load = max(loads, key=lambda candidate: sum(count_viewers(candidate).values()))
    base_kbps = site.settings["layer_kbps"][0]
    viewer_count = sum(count_viewers(load).values())
    return [solve_rates(load, model, base_kbps) / (base_kbps * viewer_count) for model in MODELS]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_runner_arguments(parser, "out/overload-curve")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    paths = {
        (name, value): write_scenario(replace(Point(), **{name: value}), options.output)
        for name, values in SWEEPS.items()
        for value in values
    }
    runs = {
        key: [Run(path, "ridgecast", seed, client="browser") for seed in options.seeds]
        for key, path in paths.items()
    }
    runner = Runner(options, threads_per_run=1)
    summaries = runner.map_jobs(runner.execute_run, sum(runs.values(), []))
    with ProcessPoolExecutor(options.cores) as executor:
        fitting_ratios = list(executor.map(compute_fitting_ratios, paths.values()))
    rows = [["load", "value", *MODELS, "good", "admitted good", "violations"]]
    for ((name, value), point_runs), ratios in zip(runs.items(), fitting_ratios):
        results = [summaries[run] for run in point_runs]
        rows.append(
            [
                name,
                str(value),
                *(f"{ratio:.2f}" for ratio in ratios),
                ", ".join(f"{get_good_ratio(result):.3f}" for result in results),
                ", ".join(f"{result['admitted_good_ratio']:.3f}" for result in results),
                str(sum(map(count_violations, results))),
            ]
        )
    print(format_table(rows))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures how soon a site's viewers play again after a restart, a jam and a partition.

Each fault starts 5 s after the last viewer's first tap. The viewers are those who played in the 5 s
before it, and times count from its end.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path

from comparison import format_table
from random_site import Table, format_toml
from runs import Run, Runner, add_runner_arguments, count_violations, load_scenario

LEAD_TIME_S = 5
OBSERVATION_TIME_S = 20
SEGMENT_DURATION_S = 2


def list_faults(site: Table) -> dict[str, Table]:
    """The partition cuts off the poles within 0.8 grid widths of the first one: about half."""
    grid = site["relays"]["grid"]
    area = {"center": [0, 0], "radius_m": 0.8 * (grid["columns"] - 1) * grid["spacing_m"]}
    return {
        "restart": {"action": "kill", "for_s": 6, "target": {"role": "relay"}},
        "jam": {"action": "jam", "for_s": 20, "rate": 1, "target": {"role": "relay"}},
        "partition": {
            "action": "partition",
            "for_s": 30,
            "target": {"role": "relay", "area": area},
        },
    }


def load_play_times(history_directory: Path) -> list[list[float]]:
    """Returns, for each viewer, the times in seconds at which its segments began to play."""
    times = defaultdict(list)
    for path in history_directory.glob("*.jsonl"):
        with open(path) as lines:
            for event in (json.loads(line) for line in lines if '"segment_played"' in line):
                times[event["node"]].append(event["started_at"] / 1e6)
    return list(times.values())


def measure_recovery(play_times: list[list[float]], fault: Table) -> list[str]:
    start_s, end_s = fault["at_s"], fault["at_s"] + fault["for_s"]
    viewers = [
        [time - end_s for time in times]
        for times in play_times
        if any(start_s - LEAD_TIME_S <= time < start_s for time in times)
    ]
    delays = sorted(
        min((time for time in times if time >= 0), default=math.inf) for times in viewers
    )

    def compute_playing_ratio(delay_s: float) -> float:
        playing = (
            any(0 <= delay_s - time < SEGMENT_DURATION_S for time in times) for times in viewers
        )
        return sum(playing) / len(viewers)

    return [
        str(len(viewers)),
        *(f"{delays[int(share * len(delays))]:.1f}" for share in (0.5, 0.99)),
        f"{sum(delay <= 10 for delay in delays) / len(delays):.4f}",
        *(f"{compute_playing_ratio(delay_s):.4f}" for delay_s in (10, 15)),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario whose poles are a grid")
    add_runner_arguments(parser, "results/recovery")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--client", choices=["browser", "node"], default="browser")
    parser.set_defaults(keep_history=True)
    options = parser.parse_args()
    site = load_scenario(options.scenario)
    if "grid" not in site["relays"]:
        parser.error(f"{options.scenario} has no relays.grid")
    options.output.mkdir(parents=True, exist_ok=True)
    start_s = LEAD_TIME_S + max(group.get("start_s", [0])[-1] for group in site["audience"])
    faults = {}
    for name, fault in list_faults(site).items():
        fault["at_s"] = start_s
        duration_s = start_s + fault["for_s"] + OBSERVATION_TIME_S
        path = options.output / f"{name}.toml"
        path.write_text(format_toml({**site, "duration_s": duration_s, "faults": [fault]}))
        faults[Run(path, "ridgecast", options.seed, client=options.client)] = fault
    runner = Runner(options, threads_per_run=max(options.cores // len(faults), 1))
    rows = [
        [
            "fault",
            "viewers",
            "median, s",
            "p99, s",
            "played within 10 s",
            "playing at 10 s",
            "at 15 s",
            "violations",
        ]
    ]
    for run, summary in runner.map_jobs(runner.execute_run, list(faults)).items():
        play_times = load_play_times(options.output / run.get_name() / "history")
        figures = measure_recovery(play_times, faults[run])
        rows.append([run.scenario.stem, *figures, str(count_violations(summary))])
    print(format_table(rows))


if __name__ == "__main__":
    main()

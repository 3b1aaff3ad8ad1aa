#!/usr/bin/env python3
"""Runs random sites with random faults, and reports each seed that violates a promise.

To replay seed N, run `fault_sweep.py --first-seed N --count 1`.
"""

import argparse
import shutil
import sys

from random_site import SiteGenerator
from runs import Run, RunError, Runner, add_runner_arguments


def find_problems(runner: Runner, options: argparse.Namespace, seed: int) -> list[str]:
    """Keeps the scenario and its output only if there is a problem, or with --keep-history."""
    run = Run(options.output / f"site{seed}.toml", options.strategy, seed)
    run.scenario.write_text(SiteGenerator(seed, options.client, options.parts).generate_toml())
    try:
        summary = runner.execute_run(run)
    except RunError as error:
        return [str(error)]
    problems = [
        "{promise} at {time_s:.3f} s: {node} {description}".format(**example)
        for example in summary["violation_examples"]
    ]
    if not summary["valid"]:
        problems.append("the run is not valid")
    if not problems and not options.keep_history:
        run.scenario.unlink()
        shutil.rmtree(options.output / run.get_name())
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--strategy", default="ridgecast")
    parser.add_argument("--client", choices=["browser", "node", "mixed"], default="browser")
    parser.add_argument(
        "--parts", type=int, choices=[1, 2, 4], default=1, help="the cameras' media.part_count"
    )
    add_runner_arguments(parser, "out/fault-sweep")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    runner = Runner(options, threads_per_run=1)
    seeds = range(options.first_seed, options.first_seed + options.count)
    results = runner.map_jobs(lambda seed: find_problems(runner, options, seed), seeds)
    for seed, problems in results.items():
        for problem in problems:
            print(f"seed {seed}: {problem}")
    failure_count = sum(map(bool, results.values()))
    print(f"{failure_count} of {options.count} seeds failed")
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()

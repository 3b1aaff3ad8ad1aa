"""Runs scenarios through the ridgecast program, several at once within a core budget."""

import argparse
import fcntl
import hashlib
import json
import os
import subprocess
import sys
import tomllib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
MAX_LAYER_COUNT = 4

Summary = dict[str, Any]
Job = TypeVar("Job")
JobResult = TypeVar("JobResult")


class RunError(Exception):
    """A run ended without a summary."""


@dataclass(frozen=True)
class Run:
    scenario: Path
    strategy: str
    seed: int
    audience_scale: float = 1
    client: str = "node"
    layer_count: int = MAX_LAYER_COUNT

    def get_name(self) -> str:
        name = f"{self.scenario.stem}-{self.strategy}-seed{self.seed}-x{self.audience_scale:g}"
        name += "-browser" if self.client == "browser" else ""
        return name + (f"-layers{self.layer_count}" if self.layer_count < MAX_LAYER_COUNT else "")


def add_runner_arguments(parser: argparse.ArgumentParser, output_directory: str) -> None:
    parser.add_argument("--program", type=Path, default=REPOSITORY_ROOT / "build/bin/ridgecast")
    parser.add_argument("--output", type=Path, default=REPOSITORY_ROOT / output_directory)
    parser.add_argument(
        "--cores",
        "--jobs",
        type=int,
        default=len(os.sched_getaffinity(0)),
        help="the total core budget",
    )
    parser.add_argument("--driver", choices=["simulate", "emulate"], default="simulate")
    parser.add_argument(
        "--profile", choices=["field", "lab"], help="replace each scenario's profile"
    )
    parser.add_argument("--skip-audit", action="store_true", help="omit the final custody audit")
    parser.add_argument(
        "--keep-history", action="store_true", help="keep the histories of runs that pass too"
    )
    parser.add_argument(
        "--rerun", action="store_true", help="repeat the simulations that have already finished"
    )


def compute_digest(*paths: Path) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def load_scenario(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"))


def list_scenario_files(scenario: Path) -> list[Path]:
    """Returns `scenario` and the files that it names."""
    site = load_scenario(scenario)
    names = [source.get("input") for source in site.get("cameras", []) + site.get("clips", [])]
    paths = [scenario.parent / name for name in [site.get("relays", {}).get("csv"), *names] if name]
    return [scenario, *filter(Path.is_file, paths)]


class Runner:
    def __init__(self, options: argparse.Namespace, threads_per_run: int) -> None:
        """`options` has the arguments of add_runner_arguments(). An emulation runs alone."""
        self._options = options
        self._thread_count = min(threads_per_run, options.cores)
        self._job_count = 1 if options.driver == "emulate" else options.cores // self._thread_count
        # All runs use this open file, even if a build replaces the program meanwhile.
        self._program = Path(f"/proc/{os.getpid()}/fd/{os.open(options.program, os.O_RDONLY)}")
        self._program_digest = compute_digest(self._program)

    def map_jobs(
        self, execute_job: Callable[[Job], JobResult], jobs: Sequence[Job]
    ) -> dict[Job, JobResult]:
        with ThreadPoolExecutor(self._job_count) as executor:
            return dict(zip(jobs, executor.map(execute_job, jobs)))

    def execute_runs(self, runs: Sequence[Run]) -> dict[Run, Summary]:
        """Reports and leaves out the runs that end without a summary."""

        def try_run(run: Run) -> Summary | None:
            try:
                return self.execute_run(run)
            except RunError as error:
                print(error, file=sys.stderr)
                return None

        return {run: summary for run, summary in self.map_jobs(try_run, runs).items() if summary}

    def execute_run(self, run: Run) -> Summary:
        """Reuses a finished simulation, and waits for one that another script is running."""
        options = self._options
        directory = options.output / run.get_name()
        directory.mkdir(parents=True, exist_ok=True)
        with open(directory / "inputs.txt", "a") as inputs_file:
            fcntl.flock(inputs_file, fcntl.LOCK_EX)
            summary = self.load_summary(run)
            if summary is None or options.rerun or options.driver == "emulate":
                inputs = self._describe_inputs(run)
                inputs_file.truncate(0)
                summary = self._run_program(run, directory)
                inputs_file.write(inputs)
            return summary

    def load_summary(self, run: Run) -> Summary | None:
        """Returns the result of an earlier run with the same program, scenario and arguments."""
        directory = self._options.output / run.get_name()
        paths = [directory / "inputs.txt", directory / "summary.json"]
        paths += [directory / "history/outcome.json"] if self._options.keep_history else []
        if not all(map(Path.exists, paths)) or paths[0].read_text() != self._describe_inputs(run):
            return None
        return dict(json.loads(paths[1].read_text()))

    def _describe_inputs(self, run: Run) -> str:
        scenario_digest = compute_digest(*list_scenario_files(run.scenario))
        return " ".join([self._program_digest, scenario_digest, *self._build_arguments(run)])

    def _run_program(self, run: Run, directory: Path) -> Summary:
        summary_path = directory / "summary.json"
        summary_path.unlink(missing_ok=True)
        command = [
            self._options.program,
            *self._build_arguments(run),
            run.scenario,
            "-o",
            directory,
        ]
        if self._options.driver == "simulate":
            command += ["--threads", str(self._thread_count)]
        process = subprocess.run(command, executable=self._program, capture_output=True, text=True)
        if not summary_path.exists():
            raise RunError(
                f"{run.get_name()}: exit code {process.returncode}: {process.stderr[-500:].strip()}"
            )
        if process.returncode == 0 and not self._options.keep_history:
            for path in (directory / "history").iterdir():
                if path.name != "plan.json":
                    path.unlink()
        summary: Summary = json.loads(summary_path.read_text())
        print(
            f"{run.get_name()}: good_session_ratio {summary['good_session_ratio'] or 0:.4f}, "
            f"{count_violations(summary)} violations, {summary['wall_time_s']:.0f} s",
            file=sys.stderr,
        )
        return summary

    def _build_arguments(self, run: Run) -> list[str]:
        """Returns the arguments that affect the result of `run`, apart from the scenario."""
        options = self._options
        command = [options.driver]
        command += ["--strategy", run.strategy, "--seed", run.seed]
        command += ["--audience-scale", run.audience_scale]
        command += ["--client", run.client, "--layers", run.layer_count]
        if options.profile:
            command += ["--profile", options.profile]
        if options.skip_audit:
            command.append("--skip-audit")
        return [str(argument) for argument in command]


def count_violations(summary: Summary) -> int:
    return int(sum(summary["violations"].values()))

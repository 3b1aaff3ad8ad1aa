"""Runs `ridgecast emulate` on a scenario in a temporary directory."""

import contextlib
import json
import pathlib
import subprocess
import tempfile

from .case import SetupError


@contextlib.contextmanager
def start_emulation(checkout, scenario, *options):
    """Yields the emulator's process and its output directory."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        scenario_path, output_directory = pathlib.Path(directory, "site.toml"), pathlib.Path(
            directory, "out"
        )
        scenario_path.write_text(scenario)
        process = subprocess.Popen(
            [
                f"{checkout}/build/bin/ridgecast",
                "emulate",
                scenario_path,
                "-o",
                output_directory,
                *options,
            ],
            stdout=subprocess.DEVNULL,
        )
        try:
            yield process, output_directory
        finally:
            process.terminate()
            process.wait()


def read_summary(output_directory):
    summary = json.loads((output_directory / "summary.json").read_text())
    print(
        {
            key: summary[key]
            for key in (
                "valid",
                "lag_p99_ms",
                "process_count",
                "good_session_ratio",
                "stall_ratio",
                "herd_swing_count",
            )
        },
        {
            key: count
            for table in ("bad_session_counts", "violations")
            for key, count in summary[table].items()
            if count
        },
    )
    return summary


def run_emulation(checkout, scenario, *options):
    """Returns the summary of a valid run. Raises SetupError for any other run."""
    with start_emulation(checkout, scenario, "--skip-audit", *options) as (
        process,
        output_directory,
    ):
        process.wait(timeout=220)
        summary = read_summary(output_directory)
    if not summary["valid"]:
        raise SetupError(f"the run is not valid: lag_p99_ms = {summary['lag_p99_ms']}")
    return summary

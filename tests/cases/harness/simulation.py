"""Runs `ridgecast simulate` and the tools of bench/.

A result depends only on the program, the scenario and the seed, not on the host's load.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

MAX_THREAD_COUNT = 4
MIN_GOOD_SESSION_RATIO = 0.99
MIN_ADMITTED_GOOD_RATIO = 0.97
PRINTED_METRICS = ("good_session_ratio", "admitted_good_ratio", "herd_swing_count", "announcements")


class Simulator:
    """Writes its files to the current directory."""

    def __init__(self, checkout):
        self.checkout = checkout
        self.thread_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))

    def read_scenario(self, name, replacements=None):
        """Returns scenarios/`name`.toml, with each key of `replacements` replaced by its value."""
        scenario = (self.checkout / f"scenarios/{name}.toml").read_text()
        for old_text, new_text in (replacements or {}).items():
            assert old_text in scenario, f"{name}.toml does not contain {old_text!r}"
            scenario = scenario.replace(old_text, new_text)
        return scenario

    def generate_fault_site(self, seed):
        """Returns the scenario that `bench/fault_sweep.py --client mixed` runs for `seed`."""
        code = (
            "import random_site; "
            f"print(random_site.SiteGenerator({seed}, 'mixed').generate_toml())"
        )
        return subprocess.check_output(
            [sys.executable, "-B", "-c", code], cwd=self.checkout / "bench", text=True
        )

    def run_scenario(self, scenario, seed, *options):
        """Returns the summary of a valid run, which may have violations."""
        with tempfile.TemporaryDirectory(dir=".") as output_directory:
            Path("site.toml").write_text(scenario)
            command = [self.checkout / "build/bin/ridgecast", "simulate", "site.toml", *options]
            command += ["--seed", seed, "--threads", self.thread_count, "--skip-audit"]
            subprocess.run([*map(str, command), "-o", output_directory], stdout=subprocess.DEVNULL)
            summary = json.loads(Path(output_directory, "summary.json").read_text())
        metrics = {name: summary.get(name) for name in PRINTED_METRICS}
        print(f"seed {seed}:", metrics, *summary["violation_examples"][:1], flush=True)
        assert summary["valid"], f"the run with seed {seed} is not valid"
        return summary

    def run_tool(self, name, *arguments):
        """Returns the standard output of bench/`name`.py, which must exit with 0."""
        command = [sys.executable, "-B", self.checkout / f"bench/{name}.py", *arguments]
        command += ["--cores", self.thread_count, "--skip-audit", "--output", name]
        output = subprocess.check_output([*map(str, command)], text=True)
        print(output)
        return output


def format_announcements(*times_s):
    """Returns a scenario's tables for one announcement of 125 bytes at each of `times_s`."""
    return "".join(
        f'\n[[announcements]]\nat_s = {time_s}\ntext = "{f"Storm warning {time_s}":.<125}"\n'
        for time_s in times_s
    )

"""Checks what `simulate` and `emulate` guarantee as instruments."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from programs import BIN, read_daemon_state, run_ridgecast, wait_until

SITE = """
relays.grid = { columns = 3, rows = 2, spacing_m = 50, jitter_m = 5 }
uplink.position = [0, 0]
cameras = [{ name = "/site/live", position = [0, 25] }]
audience = [
  { name = "crowd", count = 6, speed_mps = 5, watch = ["/site/live"], start_s = [2, 4] },
  { name = "remote", count = 1, area = "offsite", watch = ["/site/live"], start_s = [2, 4] },
]
"""


def format_fault(action: str, settings: str, pole_x: int = 50) -> str:
    target = f'{{ role = "relay", area = {{ center = [{pole_x}, 0], radius_m = 20 }} }}'
    return f'[[faults]]\naction = "{action}"\ntarget = {target}\n{settings}\n'


def write_scenario(directory: Path, duration_s: int, faults: str = "") -> Path:
    path = directory / "scenario.toml"
    path.write_text(f"duration_s = {duration_s}\n{SITE}{faults}")
    return path


@contextmanager
def start_emulation(scenario: Path, output_directory: Path) -> Iterator[subprocess.Popen[str]]:
    arguments = ["emulate", str(scenario), "--output", str(output_directory), "--skip-audit"]
    arguments += ["--client", "node"]
    with subprocess.Popen(
        [str(BIN / "ridgecast"), *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            history = output_directory / "history/events.jsonl"
            wait_until(lambda: history.exists() and history.stat().st_size, "the run to start")
            yield process
        finally:
            process.terminate()


def read_process_id(output_directory: Path, label: str) -> int:
    path = output_directory / "nodes" / label / "ridgecastd.pid"
    return int(wait_until(path.read_text, f"the process identifier of {label}"))


def wait_for_state(output_directory: Path, label: str, expected: str) -> None:
    directory = output_directory / "nodes" / label
    wait_until(lambda: read_daemon_state(directory) == expected, f"{label} to be {expected}")


@pytest.mark.parametrize("client", ["node", "browser"])
def test_history_depends_on_the_seed_and_not_on_the_thread_count(
    client: str, tmp_path: Path
) -> None:
    rates = {"loss": 0.6, "jam": 0.3, "corrupt": 0.2, "flood": 100}
    faults = ""
    for index, action in enumerate(["kill", "wipe", "pause", "partition", *rates]):
        rate = f"rate = {rates[action]}" if action in rates else ""
        faults += format_fault(action, f"at_s = {4 + index}\nfor_s = 4\n{rate}", index % 3 * 50)
    scenario = write_scenario(tmp_path, 20, faults)

    def simulate_history(seed: int, thread_count: int) -> bytes:
        options = ["--client", client, "--seed", seed, "--threads", thread_count]
        run_ridgecast("simulate", scenario, "-o", tmp_path, *options)
        return (tmp_path / "history/events.jsonl").read_bytes()

    histories = {simulate_history(1, thread_count) for thread_count in (1, 2, 4)}
    assert len(histories) == 1
    assert len(histories | {simulate_history(2, 1)}) == 2


def test_faults_signal_real_processes_under_a_long_path(tmp_path: Path) -> None:
    period = "at_s = 4\nfor_s = 4"
    faults = format_fault("wipe", period, 50) + format_fault("pause", period, 100)
    output_directory = tmp_path / ("long directory name " * 6)
    with start_emulation(write_scenario(tmp_path, 14, faults), output_directory) as process:
        first_process_id = read_process_id(output_directory, "pole-1")
        wait_for_state(output_directory, "pole-2", "stopped")
        wait_for_state(output_directory, "pole-1", "ended")
        wait_until(lambda: not (output_directory / "nodes/pole-1/data").exists(), "an empty disk")
        wait_for_state(output_directory, "pole-2", "running")
        wait_for_state(output_directory, "pole-1", "running")
        assert read_process_id(output_directory, "pole-1") != first_process_id
        process.communicate(timeout=120)
    summary = json.loads((output_directory / "summary.json").read_text())
    assert summary["process_count"] == 15
    assert not any(summary["violations"].values())


def test_killed_emulator_leaves_no_daemon_even_if_paused(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 600, format_fault("pause", "at_s = 0.5"))
    with start_emulation(scenario, tmp_path) as process:
        wait_for_state(tmp_path, "pole-1", "stopped")
        process.kill()
        for node in json.loads((tmp_path / "nodes.json").read_text()):
            wait_for_state(tmp_path, node["label"], "ended")


def test_crashed_daemon_fails_the_run(tmp_path: Path) -> None:
    with start_emulation(write_scenario(tmp_path, 600), tmp_path) as process:
        os.kill(read_process_id(tmp_path, "pole-3"), signal.SIGKILL)
        assert "pole-3 ended unexpectedly" in process.communicate(timeout=60)[0]
        assert process.returncode == 1


def test_stalled_host_makes_the_run_invalid(tmp_path: Path) -> None:
    with start_emulation(write_scenario(tmp_path, 5), tmp_path) as process:
        while process.poll() is None:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                process.send_signal(signal_number)
                time.sleep(0.1)
        assert "too small or too busy" in process.communicate(timeout=60)[0]
        assert process.returncode == 1
    assert json.loads((tmp_path / "summary.json").read_text())["valid"] is False


def test_emulator_keeps_a_directory_that_it_did_not_create(tmp_path: Path) -> None:
    (tmp_path / "nodes/keys").mkdir(parents=True)
    result = run_ridgecast(
        "emulate", write_scenario(tmp_path, 5), "-o", tmp_path, expected_status=2
    )
    assert "not from an earlier run" in result.stderr
    assert (tmp_path / "nodes/keys").exists()

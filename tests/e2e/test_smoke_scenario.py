"""One command runs the smoke scenario. Only the run in virtual time is held to quality figures,
because those of a real-time run depend on the host's load."""

import json
import signal
from pathlib import Path

from mesh import Site
from programs import BIN, ROOT, read_daemon_state, run_ridgecast, run_ridgecast_json, wait_until

SCENARIO = ROOT / "scenarios/smoke.toml"
NODE_COUNT = 31


def list_daemon_states(output_directory: Path) -> list[str]:
    return [read_daemon_state(path) for path in output_directory.glob("nodes/*/")]


def test_emulation_plays_every_session_on_real_processes(tmp_path: Path) -> None:
    result = run_ridgecast(
        "emulate", SCENARIO, "--client", "node", "--output", tmp_path, expected_status=None
    )
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert result.returncode == (0 if summary["valid"] else 1), result.stdout + result.stderr
    assert summary["process_count"] == NODE_COUNT and summary["session_count"] == 16
    assert summary["stall_ratio"]["p99"] < 1
    assert summary["violations"]["integrity"] == summary["violations"]["layer_order"] == 0
    assert list_daemon_states(tmp_path) == ["ended"] * NODE_COUNT


def test_simulation_meets_the_quality_targets(tmp_path: Path) -> None:
    run_ridgecast("simulate", SCENARIO, "--client", "node", "--output", tmp_path)
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["good_session_ratio"] == 1
    assert summary["played_kbps"]["mean"] >= 1500


def test_interrupted_emulation_leaves_no_process(site: Site, tmp_path: Path) -> None:
    emulator = site.start_process(
        BIN / "ridgecast", "emulate", SCENARIO, "--client", "node", "--output", tmp_path
    )
    wait_until(lambda: list_daemon_states(tmp_path) == ["running"] * NODE_COUNT, "all daemons")
    emulator.send_signal(signal.SIGINT)
    assert emulator.wait(timeout=60) == 1
    assert list_daemon_states(tmp_path) == ["ended"] * NODE_COUNT


def test_emulated_poles_capture_their_neighbors_frames(site: Site, tmp_path: Path) -> None:
    emulator = site.start_process(
        BIN / "ridgecast", "emulate", SCENARIO, "--client", "node", "--output", tmp_path
    )

    def has_captured(socket_path: Path) -> bool:
        status = run_ridgecast_json("status", "--socket", socket_path, expected_status=None)
        return "forwarder.captured_frames" in status.get("counters", {})

    wait_until(
        lambda: any(map(has_captured, tmp_path.glob("nodes/pole-*/control.sock"))),
        "a captured frame",
        timeout=120,
    )
    emulator.send_signal(signal.SIGINT)
    emulator.wait(timeout=60)


def test_unknown_scenario_key_is_named_with_its_line(tmp_path: Path) -> None:
    path = tmp_path / "misspelt.toml"
    path.write_text("\nduraton_s = 10\n" + SCENARIO.read_text())
    result = run_ridgecast("emulate", path, "--output", tmp_path / "out", expected_status=2)
    assert "line 2: 'duraton_s' is an unknown key" in result.stderr

"""A fixed sample of bench/fault_sweep.py, and the other scripts that run scenarios in bulk."""

import sys
from pathlib import Path

import pytest

from programs import BIN, ROOT, run_program

SMOKE_SCENARIO = ROOT / "scenarios/smoke.toml"


def run_script(name: str, output_directory: Path, *arguments: object) -> str:
    options = ["--program", BIN / "ridgecast", "--output", output_directory, "--cores", 2]
    return run_program(
        sys.executable, ROOT / "bench" / name, *arguments, *options, timeout=900
    ).stdout


def test_random_faults_break_no_promise(tmp_path: Path) -> None:
    assert run_script("fault_sweep.py", tmp_path, "--count", 20) == "0 of 20 seeds failed\n"


@pytest.mark.parametrize("seed", [549, 1108, 3320, 3715, 11925])
def test_custody_audit_passes_on_lossy_and_saturated_sites(tmp_path: Path, seed: int) -> None:
    output = run_script("fault_sweep.py", tmp_path, "--first-seed", seed, "--count", 1)
    assert output == "0 of 1 seeds failed\n"


def test_table_and_roofline_have_a_row_for_the_scenario(tmp_path: Path) -> None:
    table = run_script("scenario_table.py", tmp_path, SMOKE_SCENARIO, "--seeds", 1, "--skip-audit")
    for strategy in ("ridgecast", "ndn", "cdn"):
        assert f"| smoke | {strategy} | " in table
    roofline = run_program(
        sys.executable, ROOT / "bench/roofline.py", tmp_path / "smoke-ridgecast-seed1-x1"
    )
    assert roofline.stdout.endswith("| 3,000 |\n")

"""A fixed sample of bench/fault_sweep.py, and the other scripts that run scenarios in bulk."""

import json
import sys
from pathlib import Path

import pytest

from programs import BIN, ROOT, run_program

JAM = "faults = [{{ at_s = 0, action = 'jam', rate = {rate}, target.role = 'relay' }}]"
JAM_START_TIMES = [9.36, 9.44, 9.51, 9.57, 9.61, 9.62, 9.68]


def format_cell(viewer_count: int, settings: str = "") -> str:
    """Returns a scenario with one lossless cell, which ends in its [[audience]] table."""
    return f"""
        duration_s = 30
        relays.positions = [[0, 0]]
        radio.access.loss = {{ min = 0, max = 0 }}
        cameras = [{{ name = "/site/live", position = [0, 9] }}]
        {settings}
        [[audience]]
        count = {viewer_count}
        watch = ["/site/live"]
        start_s = [8, 9]
    """


def run_script(name: str, output_directory: Path, *arguments: object) -> str:
    options = ["--program", BIN / "ridgecast", "--output", output_directory, "--cores", 2]
    return run_program(
        sys.executable, ROOT / "bench" / name, *arguments, *options, timeout=900
    ).stdout


def compute_roofline(path: Path) -> int:
    """Returns the rate of the ideal schedule, in kbps."""
    table = run_program(sys.executable, ROOT / "bench/roofline.py", path).stdout
    return int(table.split("|")[-2].replace(",", ""))


def test_random_faults_break_no_promise(tmp_path: Path) -> None:
    output = run_script("fault_sweep.py", tmp_path, "--client", "mixed", "--count", 20)
    assert output == "0 of 20 seeds failed\n"


@pytest.mark.parametrize("seed", [1108, 3320, 3715, 11925])
def test_custody_audit_passes_on_lossy_and_saturated_sites(tmp_path: Path, seed: int) -> None:
    output = run_script(
        "fault_sweep.py", tmp_path, "--client", "mixed", "--first-seed", seed, "--count", 1
    )
    assert output == "0 of 1 seeds failed\n"


@pytest.fixture(scope="module")
def site_549(tmp_path_factory: pytest.TempPathFactory) -> str:
    """Returns the scenario of fault site 549: a jam, 88% loss and a flood of unknown names."""
    directory = tmp_path_factory.mktemp("site-549")
    run_program(
        *(sys.executable, ROOT / "bench/fault_sweep.py", "--client", "mixed", "--keep-history"),
        *("--first-seed", 549, "--count", 1, "--program", BIN / "ridgecast", "--output", directory),
        expected_status=None,
        timeout=900,
    )
    text = next(directory.rglob("site549.toml")).read_text()
    assert "at_s = 9.36" in text
    return text


def list_violations(scenario_text: str, directory: Path, jam_start_s: float) -> list[str]:
    scenario = directory / "site549.toml"
    scenario.write_text(scenario_text.replace("at_s = 9.36", f"at_s = {jam_start_s}"))
    output = directory / f"jam-{jam_start_s}"
    result = run_program(
        BIN / "ridgecast", "simulate", scenario, "--output", output, expected_status=None
    )
    lines = [line for line in result.stdout.splitlines() if line.startswith("VIOLATION")]
    summary = json.loads((output / "summary.json").read_text())
    assert summary["valid"]
    assert (result.returncode, sum(summary["violations"].values())) == (
        int(bool(lines)),
        len(lines),
    )
    return lines


@pytest.mark.parametrize("jam_start_s", JAM_START_TIMES)
def test_site_549_has_no_violation_but_its_storm(
    site_549: str, tmp_path: Path, jam_start_s: float
) -> None:
    violations = list_violations(site_549, tmp_path, jam_start_s)
    assert [line for line in violations if "a storm of requests" not in line] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug: see docs/known-bugs.md")
def test_site_549_has_no_storm_of_requests(site_549: str, tmp_path: Path) -> None:
    # About a third of the runs have it, so a few starts can all pass by chance.
    for jam_start_s in (hundredths / 100 for hundredths in range(930, 972)):
        assert list_violations(site_549, tmp_path, jam_start_s) == []


def test_table_has_each_row_and_repeats_only_the_runs_whose_inputs_changed(tmp_path: Path) -> None:
    scenario = tmp_path / "cell.toml"
    scenario.write_text(format_cell(3))
    arguments = ("scenario_table.py", tmp_path, scenario, "--seeds", 1, "--skip-audit")
    table = run_script(*arguments)
    for labels in ("ridgecast | browser", "ridgecast | node", "ndn | node", "cdn | browser"):
        assert f"| cell | {labels} | 4 | 1.000 | " in table
    assert table.count("| 1.000, passed |") == 2
    write_times = {path: path.stat().st_mtime_ns for path in tmp_path.glob("*/summary.json")}
    assert len(write_times) == 9
    assert run_script(*arguments) == table
    assert all(path.stat().st_mtime_ns == time for path, time in write_times.items())
    scenario.write_text(format_cell(2))
    run_script(*arguments)
    assert all(json.loads(path.read_text())["session_count"] == 2 for path in write_times)
    assert compute_roofline(tmp_path / "cell-ridgecast-seed1-x1") == 3000


@pytest.mark.parametrize(
    "client, settings, expected_kbps",
    [
        # 32 frames of 1,440 bytes take 2,934 us with RTS/CTS, and their acknowledgements 287 us.
        ("browser", "", 1144),
        # Each burst of 2,000 us follows a wait of 56.5 us, so the jammer takes 51.4% of the time.
        ("browser", JAM.format(rate=0.5), 556),
        # Beacons release 1,070 kbps in 3.4% of the time; unicast at 119.5 Mbit/s has the rest.
        ("node", "radio.access.dtim_frames = 10", 2225),
        ("node", "faults = [{ at_s = 0, action = 'partition', target.role = 'publisher' }]", 0),
    ],
)
def test_roofline_of_one_cell_follows_the_field_rules(
    tmp_path: Path, client: str, settings: str, expected_kbps: int
) -> None:
    (tmp_path / "cell.toml").write_text(format_cell(100, settings) + f"client = '{client}'")
    assert compute_roofline(tmp_path / "cell.toml") == pytest.approx(expected_kbps, abs=1)


@pytest.mark.parametrize(
    "settings, is_kept",
    [
        # 390 of 1,144 kbps remain at a rate of 0.641.
        (JAM.format(rate=0.63), True),
        (JAM.format(rate=0.65), False),
        ("radio.access.max_stations = 99", False),
    ],
)
def test_screening_needs_30_percent_to_spare_and_a_pole_for_everyone(
    tmp_path: Path, settings: str, is_kept: bool
) -> None:
    (tmp_path / "cell.toml").write_text(format_cell(100, settings) + "client = 'browser'")
    script = (
        "import sys; sys.path.append(sys.argv[1]); from roofline import *;"
        "print(can_deliver_base_layers(Site(sys.argv[2]), 0.3))"
    )
    result = run_program(sys.executable, "-c", script, ROOT / "bench", tmp_path / "cell.toml")
    assert result.stdout == f"{is_kept}\n"


def test_site_sweep_reports_the_figures_of_its_runs(tmp_path: Path) -> None:
    output = run_script("site_sweep.py", tmp_path, "--first-seed", 4, "--count", 1, "--skip-audit")
    rates = {
        path.parent.name: json.loads(path.read_text())["played_kbps"]["mean"]
        for path in tmp_path.glob("*/summary.json")
    }
    cdn_rates = [rate for name, rate in rates.items() if "-cdn-" in name]
    assert (len(rates), len(cdn_rates)) == (6, 4)
    assert f"| kbps / `cdn` | {rates['site4-ridgecast-seed4-x1'] / max(cdn_rates):.3f} |" in output
    assert (tmp_path / "site4.toml").exists()

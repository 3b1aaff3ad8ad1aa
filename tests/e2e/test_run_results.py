"""`ridgecast check`, `ridgecast compare` and report.html, on a site from a surveyor's file."""

import json
import re
import shutil
from pathlib import Path

import pytest

from browser import DESKTOP, open_page
from programs import SAMPLE_VIDEO, run_ridgecast, run_ridgecast_json, wait_until

GROUP_NAME = "</script><b>crowd</b>"
SCENARIO = f"""
duration_s = 30
relays.csv = "poles.csv"
power = {{ panel_w = 30, battery_wh = 80, idle_w = 5, transmit_w = 3 }}
cameras = [{{ name = "/site/live", position = [0, 9], input = "{SAMPLE_VIDEO}", preset = "light" }}]

[[audience]]
name = "{GROUP_NAME}"
count = 3
area = {{ center = [160, 0], radius_m = 10 }}
watch = ["/site/*"]
start_s = [8, 9]

[[faults]]
at_s = 18
action = "kill"
target.poles = ["Café"]
"""


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("run")
    (directory / "poles.csv").write_text(
        "Name;X;Y\nGate;0;0\nBarn;80,5;0\nCafé;160;0\n", "utf-8-sig"
    )
    (directory / "site.toml").write_text(SCENARIO)
    run_ridgecast(
        "simulate",
        directory / "site.toml",
        "--output",
        directory,
        "--client",
        "node",
        "--threads",
        1,
    )
    return directory


def test_check_needs_only_the_history(output_directory: Path, tmp_path: Path) -> None:
    shutil.copytree(output_directory / "history", tmp_path / "history")
    expected = json.loads((output_directory / "summary.json").read_text())
    assert run_ridgecast_json("check", tmp_path) == expected
    comparison = run_ridgecast("compare", output_directory, tmp_path).stdout
    assert re.search(r"^session_count +3 +3$", comparison, re.MULTILINE)


def test_check_fails_for_a_wrong_digest(output_directory: Path, tmp_path: Path) -> None:
    for path in shutil.copytree(output_directory / "history", tmp_path / "history").glob("*.jsonl"):
        path.write_text(
            re.sub(r'(segment_received.*"digests":\[)\d+', r"\g<1>7", path.read_text(), count=1)
        )
    assert run_ridgecast_json("check", tmp_path, expected_status=1)["violations"]["integrity"] == 1


def test_commands_name_a_missing_file(tmp_path: Path) -> None:
    assert "plan.json is missing" in run_ridgecast("check", tmp_path, expected_status=2).stderr
    assert "summary.json is missing" in run_ridgecast("compare", tmp_path, expected_status=2).stderr


def test_report_names_the_failed_pole_in_a_browser(output_directory: Path) -> None:
    get_map_image = "document.getElementById('map').toDataURL()"
    with open_page() as page:
        page.load_url((output_directory / "report.html").as_uri())
        first_image = page.evaluate_script(get_map_image)
        page.click_element("#play")
        wait_until(
            lambda: bool(page.evaluate_script(get_map_image) != first_image), "the map to change"
        )
        page.save_screenshot(output_directory / "report.png")
        assert page.evaluate_script("performance.getEntriesByType('resource').length") == 0
        text = page.evaluate_script("document.body.innerText")
        assert page.evaluate_script("document.getElementById('verdict').className") == "failed"
    assert "0% good sessions · no violation" in text
    assert re.search(r"Does it work\?\s+No\s.*last\?\s+No\s.*critical\?\s+[^\n]*Barn", text, re.S)
    assert "Access channel around Café" in text
    assert GROUP_NAME in text
    assert "Batteries: 3 of 3 run out" in text and "60 Wh\tempty in night 2" in text
    assert "Barn\t3\t1\t" in text
    assert re.search(r"Café\t.*\tfault\t3\t36\n", text)


@pytest.mark.parametrize(
    "battery_wh, expected_answer, expected_grade",
    [(40, "No", "failed"), (70, "Not with a reserve", "warning"), (200, "Yes", "passed")],
)
def test_the_verdict_is_green_only_if_the_batteries_keep_a_reserve(
    tmp_path: Path, battery_wh: int, expected_answer: str, expected_grade: str
) -> None:
    (tmp_path / "site.toml").write_text(
        f"""
        duration_s = 26
        relays.positions = [[0, 0], [30, 0], [15, 25]]
        power = {{ panel_w = 100, battery_wh = {battery_wh}, idle_w = 5, transmit_w = 3 }}
        cameras = [{{ name = "/site/live", position = [15, 9] }}]
        [[audience]]
        count = 3
        area = {{ center = [15, 9], radius_m = 3 }}
        watch = ["/site/live"]
        start_s = [13, 15]
        """
    )
    run_ridgecast("simulate", tmp_path / "site.toml", "--threads", 1, "--output", tmp_path)
    with open_page(viewport=DESKTOP) as page:
        page.load_url((tmp_path / "report.html").as_uri())
        page.save_screenshot(tmp_path / "report.png")
        assert page.evaluate_script(
            "[...document.querySelectorAll('main > :first-child strong')].map(e => e.textContent)"
        ) == ["Yes", expected_answer, "None"]
        assert page.evaluate_script("verdict.className") == expected_grade


def test_the_next_pole_of_a_survey_in_degrees_can_be_added_as_printed(tmp_path: Path) -> None:
    survey = "Name,Latitude,Longitude\nGate,51.15,-2.585\nBarn,51.15,-2.584\n"
    (tmp_path / "poles.csv").write_text(survey)
    (tmp_path / "site.toml").write_text(
        """
        duration_s = 24
        relays.csv = "poles.csv"
        cameras = [{ name = "/site/live", position = [51.1501, -2.584] }]
        [[audience]]
        count = 3
        area = { center = [51.1498, -2.5865], radius_m = 5 }
        watch = ["/site/live"]
        start_s = [8, 9]
        """
    )
    command = [
        "simulate",
        tmp_path / "site.toml",
        "--skip-audit",
        "--client",
        "node",
        "--threads",
        1,
        "--output",
    ]
    output = run_ridgecast(*command, tmp_path / "before").stdout
    [coordinates] = re.findall(r"south of Gate, at (.+): coverage for 3 sessions", output)
    with open_page() as page:
        page.load_url((tmp_path / "before/report.html").as_uri())
        page.wait_for_script(f"document.body.innerText.includes('{coordinates}')")

    (tmp_path / "poles.csv").write_text(f"{survey}Camp,{coordinates}\n")
    assert run_ridgecast_json(*command, tmp_path / "after")["good_session_ratio"] == 1


@pytest.mark.parametrize(
    ("scenario", "expected_name"),
    [
        ("audience-out-of-range", "campers"),
        ("camera-out-of-range", "/hartwell/live/river"),
        ("unwatched-camera-out-of-range", "/hartwell/live/woods"),
    ],
)
def test_report_is_not_green_if_a_source_or_group_is_out_of_range(
    scenario: str, expected_name: str, tmp_path: Path
) -> None:
    path = Path(__file__).parents[1] / f"cases/pages/{scenario}.toml"
    run_ridgecast("simulate", path, "--output", tmp_path, "--threads", 1)
    with open_page() as page:
        page.load_url((tmp_path / "report.html").as_uri())
        answer = "document.querySelector('#answers section')"
        assert page.evaluate_script(f"{answer}.className") != "passed"
        assert expected_name in page.evaluate_script(f"{answer}.innerText")


@pytest.mark.parametrize(
    ("name", "fault", "expected_grade", "expected_never_started"),
    [
        ("/site/live/spare", 'action = "kill", at_s = 0', "failed", 0),
        ("/site/live/spare", 'action = "loss", at_s = 0, rate = 0.99', "failed", 0),
        ("/site/live/spare", 'action = "kill", at_s = 8', "warning", 0),
        ("/site/live/main", 'action = "pause", at_s = 0', "failed", 2),
        ("/site/goal", 'action = "kill", at_s = 0', "failed", 2),
    ],
)
def test_report_is_not_green_if_a_publisher_delivers_too_little(
    name: str, fault: str, expected_grade: str, expected_never_started: int, tmp_path: Path
) -> None:
    scenario = tmp_path / "site.toml"
    scenario.write_text(
        f"""
        duration_s = 30
        media.layer_kbps = [100]
        relays.positions = [[0, 0], [40, 0], [0, 40]]
        cameras = [{{ name = "/site/live/main", position = [5, 5] }},
                   {{ name = "/site/live/spare", position = [9, 5] }}]
        clips = [{{ name = "/site/goal", position = [5, 9], publish_at_s = 4, length_s = 4 }}]
        audience = [{{ name = "live", count = 2, watch = ["/site/live/main"], start_s = [8, 9] }},
                    {{ name = "replay", count = 2, watch = ["/site/goal"], start_s = [8, 9] }}]
        faults = [{{ {fault}, target = {{ content = "{name}" }} }}]
        """
    )
    run_ridgecast("simulate", scenario, "--output", tmp_path, "--threads", 1, "--skip-audit")
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["session_count"] == 4
    assert summary["bad_session_counts"]["never_started"] == expected_never_started
    assert [stream["name"] for stream in summary["planning"]["incomplete_streams"]] == [name]
    with open_page() as page:
        page.load_url((tmp_path / "report.html").as_uri())
        answer = "document.querySelector('#answers section')"
        assert page.evaluate_script(f"{answer}.className") == expected_grade
        assert name in page.evaluate_script(f"{answer}.innerText")

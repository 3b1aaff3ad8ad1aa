"""`ridgecast provision --crowd` plans by simulation, and suggests only what it has seen help."""

import tomllib
from pathlib import Path
from typing import Any

import pytest
from mesh import Site
from programs import run_ridgecast, run_ridgecast_json
from provisioned_site import TWO_POLES, provision_site, read_files, read_pole_config

# One pair of widths, so that each change costs one simulation.
OPTIONS = "--country GB --backbone-width 80 --access-width 20 --threads 1".split()


def write_crowd(site: Site, viewer_x: int, extra_text: str = "", viewer_count: int = 3) -> Path:
    crowd_path = site.directory / "crowd.toml"
    crowd_path.write_text(
        f"""duration_s = 24
        relays.grid = {{ columns = 9 }}
        cameras = [{{ name = "/site/live", position = [0, 10] }}]
        [[audience]]
        count = {viewer_count}
        area = {{ center = [{viewer_x}, 0], radius_m = 5 }}
        watch = ["/site/live"]
        start_s = [8, 9]
        {extra_text}"""
    )
    return crowd_path


def simulate_plan(site: Site) -> Any:
    options = ["-o", site.directory / "run", "--skip-audit", "--threads", 1]
    return run_ridgecast_json("simulate", site.directory / "poles/plan.toml", *options)


def test_a_passing_plan_is_the_simulated_one_and_later_runs_keep_it(site: Site) -> None:
    result = provision_site(site, TWO_POLES, *OPTIONS, "--crowd", write_crowd(site, 40))
    [trial] = result["planning"]["trials"]
    assert (trial["good_session_ratio"], result["planning"]["suggestion"]) == (1, None)
    assert simulate_plan(site)["played_kbps"]["mean"] == trial["played_kbps"]

    first_files = read_files(site.directory / "poles")
    (site.directory / "crowd.toml").unlink()
    provision_site(site, TWO_POLES)
    assert read_files(site.directory / "poles") == first_files


def test_the_printed_command_adopts_a_suggested_pole_that_helps(site: Site) -> None:
    result = provision_site(site, TWO_POLES, *OPTIONS, "--crowd", write_crowd(site, 140))
    planning = result["planning"]
    assert [trial["good_session_ratio"] for trial in planning["trials"]] == [0, 1]
    assert len(result["poles"]) == 2

    arguments = planning["suggestion"]["arguments"]
    poles = run_ridgecast_json(*arguments, "--keys", site.key_directory)["poles"]
    assert [pole["label"] for pole in poles if pole["is_new"]] == ["added-1"]
    assert simulate_plan(site)["good_session_ratio"] == 1


def test_full_channels_get_more_poles_after_a_better_simulation(site: Site) -> None:
    # One access channel carries 12 of these base layers.
    crowd_path = write_crowd(site, 25, "[media]\nlayer_kbps = [3000]", viewer_count=36)
    planning = provision_site(site, TWO_POLES, *OPTIONS, "--crowd", crowd_path)["planning"]
    chosen = planning["trials"][planning["chosen_index"]]
    suggested = planning["trials"][planning["suggestion"]["index"]]
    assert suggested["pole_count"] > chosen["pole_count"]
    assert suggested["good_session_ratio"] > chosen["good_session_ratio"]

    run_ridgecast_json(*planning["suggestion"]["arguments"], "--keys", site.key_directory)
    assert simulate_plan(site)["good_session_ratio"] == suggested["good_session_ratio"]


def test_each_pole_gets_the_width_and_rate_of_its_own_band(site: Site) -> None:
    survey = "name,x,y,channel\ngate,0,0,100\nbarn,50,0,13\n"
    result = provision_site(site, survey, "--country", "GB", "--access-width", 40)
    assert result["wifi"]["backbone_channel"] == 132
    directory = site.directory / "poles"
    for label, channel, mbps in [("gate", "100/40", 150), ("barn", "13/20", 72)]:
        assert f"={channel}\n" in (directory / label / "radio.conf").read_text()
        assert read_pole_config(site, label)["access_mbps"] == mbps
    access = tomllib.loads((directory / "plan.toml").read_text())["radio"]["access"]
    assert (access["unicast_mbps"], access["unicast_mbps_2ghz"]) == (150, 72)


@pytest.mark.parametrize(
    ("country", "has_etsi_minimums"), [("US", False), ("GB", True), ("RS", True), ("TC", True)]
)
def test_hostapd_and_the_simulation_keep_to_the_countrys_contention_rule(
    site: Site, country: str, has_etsi_minimums: bool
) -> None:
    provision_site(site, TWO_POLES, "--country", country)
    directory = site.directory / "poles"
    lines = (directory / "gate/hostapd.conf").read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines if line.startswith(("tx_", "wmm_ac")))
    background = [settings[f"tx_queue_data3_{key}"] for key in ("aifs", "cwmin", "cwmax")]
    assert background == (["7", "15", "1023"] if has_etsi_minimums else ["1", "7", "15"])
    best_effort_waits = {settings["tx_queue_data2_aifs"], settings["wmm_ac_be_aifs"]}
    assert best_effort_waits == {"3" if has_etsi_minimums else "2"}
    access = tomllib.loads((directory / "plan.toml").read_text())["radio"]["access"]
    assert access["etsi_minimums"] == has_etsi_minimums


def test_a_crowd_that_nothing_serves_gets_the_cause_and_no_suggestion(site: Site) -> None:
    (site.directory / "poles.csv").write_text(TWO_POLES)
    output = run_ridgecast(
        *("provision", site.directory / "poles.csv", "-o", site.directory / "poles", *OPTIONS),
        *("--keys", site.key_directory, "--crowd", write_crowd(site, 900)),
    ).stdout
    assert "3 sessions have no pole in range" in output
    assert "suggest" not in output


def test_an_error_in_the_crowd_names_its_line_and_writes_nothing(site: Site) -> None:
    crowd_path = write_crowd(site, 40, "speed = 1")
    result = provision_site(site, TWO_POLES, *OPTIONS, "--crowd", crowd_path, expected_status=2)
    assert "crowd.toml: line 9" in result["error"]["message"]
    assert not (site.directory / "poles").exists()


def test_a_surveyed_channel_that_is_not_in_the_plan_is_refused(site: Site) -> None:
    survey = "name,x,y,channel\ngate,0,0,116\nbarn,50,0,36\n"
    result = provision_site(site, survey, "--country", "GB", expected_status=2)
    assert '"barn" channel "36"' in result["error"]["message"]

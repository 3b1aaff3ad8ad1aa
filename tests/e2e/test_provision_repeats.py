"""What a later run of `ridgecast provision` keeps, undoes and reports."""

import json
import re
import shutil
import tomllib
from pathlib import Path
from typing import Any

import pytest
from programs import run_ridgecast, run_ridgecast_json

NORTH_FIELD = ["a,51.1510,-2.5850", "b,51.1510,-2.5841"]
SOUTH_FIELD = ["c,51.1505,-2.5850", "d,51.1505,-2.5841"]


@pytest.fixture(name="directory")
def create_site(tmp_path: Path) -> Path:
    run_ridgecast("key", "site", "/site", "--keys", tmp_path / "keys")
    return tmp_path


def provision_rows(
    directory: Path,
    rows: list[str],
    *options: object,
    expected_status: int = 0,
    label_headings: str = "name",
) -> Any:
    (directory / "poles.csv").write_text("\n".join([f"{label_headings},latitude,longitude", *rows]))
    paths = (directory / "poles.csv", "--output", directory / "poles", "--keys", directory / "keys")
    return run_ridgecast_json("provision", *paths, *options, expected_status=expected_status)


def test_a_separate_survey_is_refused_if_the_origin_is_unknown(directory: Path) -> None:
    provision_rows(directory, NORTH_FIELD)
    (directory / "poles/.origin").unlink()
    assert "origin" in provision_rows(directory, SOUTH_FIELD, expected_status=2)["error"]["message"]
    provision_rows(directory, NORTH_FIELD)
    position = provision_rows(directory, SOUTH_FIELD)["poles"][0]["position"]
    assert position == pytest.approx([0, -55.6], abs=0.2)


def test_an_empty_value_undoes_an_option_and_an_absent_one_does_not(directory: Path) -> None:
    config_path = directory / "poles/a/ridgecastd.toml"
    provision_rows(directory, NORTH_FIELD, "--country", "GB", "--wifi-password", "01234567")
    provision_rows(directory, NORTH_FIELD)
    assert '"01234567"' in config_path.read_text()
    provision_rows(directory, NORTH_FIELD, "--wifi-password", "")
    assert "01234567" not in config_path.read_text()


def test_keys_that_an_earlier_installed_package_refuses_go_to_another_file(directory: Path) -> None:
    assert provision_rows(directory, NORTH_FIELD, "--country", "GB")["warnings"] == []
    config_path = directory / "poles/a/ridgecastd.toml"
    lines = config_path.read_text().splitlines(keepends=True)
    earlier_text = "".join(line for line in lines if "_broadcast_mbps =" not in line)
    config_path.write_text(earlier_text)
    assert provision_rows(directory, NORTH_FIELD)["warnings"] == []
    (warning,) = provision_rows(directory, NORTH_FIELD, "--wifi-password", "01234567")["warnings"]
    assert "upgrade the poles first" in warning
    assert config_path.read_text() == earlier_text
    later_path = directory / "poles/a/ridgecastd-wifi.toml"
    assert tomllib.loads(later_path.read_text()) == dict(
        access_broadcast_mbps=6, backbone_broadcast_mbps=54, wifi_password="01234567"
    )
    assert not (directory / "poles/b/ridgecastd-wifi.toml").exists()


def test_a_partial_survey_updates_the_omitted_poles_only_if_their_radios_change(
    directory: Path,
) -> None:
    provision_rows(directory, NORTH_FIELD + SOUTH_FIELD, "--country", "GB")
    result = provision_rows(directory, NORTH_FIELD)
    assert [pole["label"] for pole in result["poles"]] == ["a", "b"]
    result = provision_rows(directory, ["far,51.1525,-2.5850"])
    assert [pole["label"] for pole in result["poles"]] == ["far", "a", "b", "c", "d"]
    texts = [path.read_text() for path in directory.glob("poles/*/radio.conf")]
    assert len({re.findall(r"mesh0_power_dbm=(.*)", text)[0] for text in texts}) == 1


def list_access_channels(directory: Path) -> set[int]:
    settings = json.loads((directory / "poles/wifi.json").read_text())
    return set(settings["access_channels_by_label"].values())


def test_weather_radar_channels_need_an_option_or_an_earlier_plan(directory: Path) -> None:
    rows = [f"p{index},51.1510,{-2.585 + 0.0009 * index}" for index in range(7)]
    assert (
        provision_rows(directory, rows, "--country", "GB", "--access-width", 20)["warnings"] == []
    )
    assert list_access_channels(directory) == {116, 132, 136, 140}
    (warning,) = provision_rows(directory, rows, "--weather-radar-channels")["warnings"]
    assert "regulator" in warning
    assert list_access_channels(directory) > {120, 124, 128}

    settings_path = directory / "poles/wifi.json"
    earlier_settings = json.loads(settings_path.read_text())
    del earlier_settings["allows_weather_channels"], earlier_settings["format_version"]
    settings_path.write_text(json.dumps(earlier_settings))
    assert provision_rows(directory, rows)["warnings"] == [warning]
    assert list_access_channels(directory) > {120, 124, 128}
    provision_rows(directory, rows, "--weather-radar-channels=false")
    assert list_access_channels(directory) == {116, 132, 136, 140}


@pytest.mark.parametrize(("latitude", "longitude"), [(51.15, -2.58), (-22.9, -43.4)])
def test_exchanged_axes_in_the_open_sea_are_refused_without_a_country(
    directory: Path, latitude: float, longitude: float
) -> None:
    rows = [f"a,{longitude},{latitude}", f"b,{longitude + 0.0005},{latitude}"]
    assert "exchanged" in provision_rows(directory, rows, expected_status=2)["error"]["message"]
    rows = [f"a,{latitude},{longitude}", f"b,{latitude + 0.0005},{longitude}"]
    assert provision_rows(directory, rows)["warnings"] == []


@pytest.mark.parametrize(
    ("latitude", "longitude"),
    # Tristan da Cunha, Ascension, Fernando de Noronha, Rodrigues, Sable Island and La Paz.
    [
        (-37.07, -12.31),
        (-7.93, -14.41),
        (-3.85, -32.42),
        (-19.7, 63.4),
        (43.93, -59.9),
        (-16.5, -68.1),
    ],
)
def test_a_remote_position_on_land_is_accepted(
    directory: Path, latitude: float, longitude: float
) -> None:
    provision_rows(directory, [f"a,{latitude},{longitude}", f"b,{latitude + 0.0005},{longitude}"])


def test_exchanged_axes_near_land_get_a_warning_without_a_country(directory: Path) -> None:
    latitude, longitude = 50.3, 6.9
    rows = [f"a,{longitude},{latitude}", f"b,{longitude + 0.0005},{latitude}"]
    (warning,) = provision_rows(directory, rows)["warnings"]
    assert f"exchanged: latitude {longitude:.2f}, longitude {latitude:.2f}" in warning
    assert f"latitude {latitude:.2f}, longitude {longitude:.2f}" in warning
    shutil.rmtree(directory / "poles")
    rows = [f"a,{latitude},{longitude}", f"b,{latitude + 0.0005},{longitude}"]
    assert provision_rows(directory, rows)["warnings"] == []


@pytest.mark.parametrize("options", [(), ("--country", "ES")])
def test_a_correct_position_whose_exchanged_one_is_near_a_city_is_accepted(
    directory: Path, options: tuple[str, ...]
) -> None:
    result = provision_rows(directory, ["a,37.24,-1.78", "b,37.2405,-1.78"], *options)
    assert len(result["poles"]) == 2


@pytest.mark.parametrize("number", ["0x24", "38", "-36", "4294967332"])
def test_an_excluded_channel_must_be_the_decimal_number_of_one(
    directory: Path, number: str
) -> None:
    options = ("--country", "GB", f"--exclude-channels={number}")
    provision_rows(directory, NORTH_FIELD, *options, expected_status=2)


@pytest.mark.parametrize(
    ("country", "latitude", "longitude"),
    [
        ("GB", 51.15, -2.58),
        ("DE", 50.3, 6.9),
        ("IN", 15.6, 73.7),
        ("BR", -22.9, -43.4),
        ("US", 35.5, -86.0),
    ],
)
def test_exchanged_latitudes_and_longitudes_are_refused(
    directory: Path, country: str, latitude: float, longitude: float
) -> None:
    points = {"a": (latitude, longitude), "b": (latitude + 0.0005, longitude)}
    rows = [f"{label},{east:.5f},{north:.5f}" for label, (north, east) in points.items()]
    result = provision_rows(directory, rows, "--country", country, expected_status=2)
    assert "exchanged" in result["error"]["message"]
    rows = [f"{label},{north:.5f},{east:.5f}" for label, (north, east) in points.items()]
    provision_rows(directory, rows, "--country", country)


def test_an_overseas_territory_is_not_taken_for_exchanged_axes(directory: Path) -> None:
    result = provision_rows(directory, ["a,-21.1,55.3", "b,-21.1005,55.3"], "--country", "FR")
    assert len(result["poles"]) == 2


def test_the_origin_stays_if_every_pole_of_a_partial_survey_has_moved(directory: Path) -> None:
    rows = [*NORTH_FIELD, *SOUTH_FIELD]
    before = provision_rows(directory, rows)["poles"]
    after = provision_rows(directory, [row.replace(",51.15", ",51.16") for row in rows[:3]])
    for old_pole, new_pole in zip(before, after["poles"]):
        assert new_pole["position"][1] - old_pole["position"][1] == pytest.approx(1112.5, abs=1)
    (unmoved_pole,) = provision_rows(directory, rows[3:])["poles"]
    assert unmoved_pole["position"] == pytest.approx(before[3]["position"], abs=0.1)


def provision_numbered_rows(directory: Path, rows: list[str], headings: str) -> dict[str, str]:
    """Prefixes each row with a number, and returns the key identifier of each label."""
    numbered_rows = [f"{ord(row[0])},{row}" for row in rows]
    poles = provision_rows(directory, numbered_rows, label_headings=headings)["poles"]
    return {pole["label"]: pole["id"] for pole in poles}


@pytest.mark.parametrize("heading", ["Mast name", "Location name"])
@pytest.mark.parametrize("is_full_survey_first", [True, False])
def test_an_earlier_versions_directory_keeps_its_label_column(
    directory: Path, heading: str, is_full_survey_first: bool
) -> None:
    key_ids = provision_numbered_rows(directory, NORTH_FIELD, "ID,Name")
    (directory / "poles/.label-heading").unlink(missing_ok=True)
    headings = f"ID,{heading}"
    if is_full_survey_first:
        assert provision_numbered_rows(directory, NORTH_FIELD, headings) == key_ids
    key_ids |= provision_numbered_rows(directory, SOUTH_FIELD, headings)
    assert list(key_ids) == ["a", "b", "c", "d"]
    assert provision_numbered_rows(directory, NORTH_FIELD + SOUTH_FIELD, headings) == key_ids


@pytest.mark.parametrize("has_saved_heading", [True, False])
def test_an_added_name_column_does_not_replace_the_label_column(
    directory: Path, has_saved_heading: bool
) -> None:
    key_ids = provision_numbered_rows(directory, NORTH_FIELD, "ID,Photo")
    if not has_saved_heading:
        (directory / "poles/.label-heading").unlink()
        assert provision_numbered_rows(directory, NORTH_FIELD, "ID,Photo name") == key_ids
    all_key_ids = provision_numbered_rows(directory, SOUTH_FIELD, "ID,Photo name")
    assert list(all_key_ids) == ["99", "100", *key_ids]
    assert key_ids.items() <= all_key_ids.items()

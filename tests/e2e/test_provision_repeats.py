"""What a later run of `ridgecast provision` keeps, undoes and reports."""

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
    directory: Path, rows: list[str], *options: object, expected_status: int = 0
) -> Any:
    (directory / "poles.csv").write_text("\n".join(["name,latitude,longitude", *rows]))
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


def test_keys_that_an_earlier_installed_package_refuses_get_a_warning(directory: Path) -> None:
    assert provision_rows(directory, NORTH_FIELD, "--country", "GB")["warnings"] == []
    config_path = directory / "poles/a/ridgecastd.toml"
    lines = config_path.read_text().splitlines(keepends=True)
    config_path.write_text("".join(line for line in lines if "_broadcast_mbps =" not in line))
    (warning,) = provision_rows(directory, NORTH_FIELD)["warnings"]
    assert "access_broadcast_mbps" in warning and "install the current package" in warning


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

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
    assert list(provision_numbered_rows(directory, SOUTH_FIELD, "ID,Photo name")) == ["99", "100"]

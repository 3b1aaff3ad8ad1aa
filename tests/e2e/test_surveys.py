"""Survey files as `provision` and `simulate` receive them."""

import json
import zipfile
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from mesh import Site
from programs import run_ridgecast

PLACEMARK = "<Placemark><name>{}</name><Point><coordinates>{},45</coordinates></Point></Placemark>"
LINK = "<NetworkLink><Link><href>files/more.kml</href></Link></NetworkLink>"


def create_archive(path: Path, entries: dict[str, str]) -> Path:
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in entries.items():
            archive.writestr(name, text)
    return path


def provision_file(site: Site, path: Path, expected_status: int = 0) -> CompletedProcess[str]:
    return run_ridgecast(
        *("provision", path, "-o", site.directory / "poles", "--keys", site.key_directory),
        "--json",
        expected_status=expected_status,
    )


def test_every_document_of_a_kmz_file_is_read(site: Site, tmp_path: Path) -> None:
    entries = {
        "doc.kml": f"<kml>{PLACEMARK.format('Gate', -2.001)}{LINK}</kml>",
        "files/icon.png": "\0",
        "files/more.kml": f"<kml>{PLACEMARK.format('Barn', -2)}</kml>",
        "__MACOSX/._doc.kml": "\0",
    }
    report = json.loads(provision_file(site, create_archive(tmp_path / "a.kmz", entries)).stdout)
    assert {pole["label"]: pole["position"] for pole in report["poles"]} == {
        "Gate": [0, 0],
        "Barn": pytest.approx([78.8, 0], abs=0.1),
    }
    assert report["warnings"] == []


def test_unusable_archives_are_refused_with_the_cause(site: Site, tmp_path: Path) -> None:
    path = create_archive(tmp_path / "a.xlsx", {"xl/workbook.xml": "<workbook/>"})
    assert "no KML file; export a spreadsheet" in provision_file(site, path, 2).stderr
    create_archive(path, {"doc.kml": " " * (17 << 20)})
    assert "exceeds 16 MiB" in provision_file(site, path, 2).stderr
    contents = create_archive(path, {"doc.kml": PLACEMARK.format("Gate", 0)}).read_bytes()
    path.write_bytes(contents[:-30])
    assert "damaged or truncated" in provision_file(site, path, 2).stderr
    path.write_bytes(contents[:50] + bytes([contents[50] ^ 1]) + contents[51:])
    assert "doc.kml in the ZIP archive is damaged" in provision_file(site, path, 2).stderr


def test_both_commands_name_an_isolated_pole_and_an_ignored_row(site: Site, tmp_path: Path) -> None:
    (tmp_path / "poles.csv").write_text("name,x,y\nGate,0,0\nBarn,50,0\n# 3,99,0\nLake,0,1000\n")
    (tmp_path / "site.toml").write_text('duration_s = 1\nrelays.csv = "poles.csv"')
    for result in (
        provision_file(site, tmp_path / "poles.csv"),
        run_ridgecast("simulate", tmp_path / "site.toml", "--skip-audit", "-o", tmp_path / "run"),
    ):
        assert "Lake has no neighbour within 90 m" in result.stdout + result.stderr
        assert "poles.csv: line 4 has coordinates" in result.stderr

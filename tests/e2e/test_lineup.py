"""A line-up on real poles: its import and correction, the page, and one file for each set."""

import time
from datetime import datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

from browser import open_page
from crew_site import TABLET, click_button
from gateway_site import FEED, GatewaySite, fetch_url
from mesh import Node, Site
from programs import ROOT, wait_until
from video import DecodedVideo

TIME_ZONE = "Asia/Kolkata"
PAST_ACT = "AC/DC <b>live</b>"


def format_time(unix_time: float, pattern: str = "%Y-%m-%d %H:%M:%S") -> str:
    return datetime.fromtimestamp(unix_time, ZoneInfo(TIME_ZONE)).strftime(pattern)


def run_lineup(node: Node, *arguments: object, expected_status: int = 0) -> Any:
    key = node.site.key_directory / "site.key"
    return node.run_json("lineup", *arguments, "--key", key, expected_status=expected_status)


def import_sets(node: Node, sets: list[tuple[str, int, int]], *options: object) -> None:
    rows = [f"Main Stage;{act};{format_time(start)};{format_time(end)}" for act, start, end in sets]
    path = node.directory / "lineup.csv"
    path.write_text("\r\n".join(["Stage;Act;Start;End", *rows]), encoding="utf-8-sig")
    run_lineup(node, "import", path, *options)


def test_the_page_follows_the_lineup_and_export_writes_each_set(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    festival.wait_for_segments(1)
    origin: int = festival.describe_stream(FEED)["published_at"] - 2
    sets = [
        ("Before the camera", origin - 7200, origin - 3600),
        (PAST_ACT, origin + 4, origin + 10),
        ("Señora Río", origin + 12, origin + 3600),
        ("Night Shift", origin + 3600, origin + 7200),
    ]
    logo_path = ROOT / "web/src/common/logo.svg"
    options = ("--time-zone", TIME_ZONE, "--festival", "Hartwell <i>Ridge</i>", "--logo", logo_path)
    import_sets(festival.crew, sets, *options)
    with open_page() as page:
        page.load_url(festival.url)
        page.wait_for_text("Hartwell <i>Ridge</i>")
        page.wait_for_script("document.querySelector('.brand img[src*=lineup]')?.naturalWidth")
        page.wait_for_text("Now: Señora Río")
        page.wait_for_text(f"Next, {format_time(origin + 3600, '%H:%M')}: Night Shift")
        click_button(page, "Main Stage")
        page.wait_for_text(PAST_ACT)
        page.click_element(".set button")
        page.wait_for_text("Not recorded")
        page.save_screenshot(tmp_path / "lineup.png")

        import_sets(festival.crew, [*sets[:3], ("Stand-in", origin + 4500, origin + 7200)])
        page.wait_for_text(f"Next, {format_time(origin + 4500, '%H:%M')}: Stand-in")
        page.wait_for_script("!document.body.textContent.includes('Night Shift')")
        assert page.evaluate_script("document.title") == "Hartwell <i>Ridge</i>"

        festival.wait_for_segments(16)
        page.click_element(".stages .card")
        page.wait_for_element(".controls .badge.live")
        page.save_screenshot(tmp_path / "watching.png")
        click_button(page, "Watch this set from its start")
        page.wait_for_script("location.hash.endsWith('?t=12')")
        page.wait_for_script("recording.position >= 12 && recording.position < 18")
        page.call_method("setViewport", TABLET)
        page.save_screenshot(tmp_path / "tablet.png")

    wait_until(lambda: time.time() > origin + 17, "the end of the set")
    directory = tmp_path / "sets"
    result = festival.gateway.run_json("export", "--sets", "-o", directory, expected_status=3)
    assert [failure["act"] for failure in result["failures"]] == ["Before the camera"]
    (path,) = directory.iterdir()
    date = format_time(origin + 4, "%Y-%m-%d %H%M")
    assert path.name == f"{date} AC_DC _b_live__b_ (Main Stage).mp4"
    assert DecodedVideo(path).frame_count == 180
    result = festival.gateway.run_json("export", "--sets", "-o", directory, expected_status=3)
    assert [file["is_kept"] for file in result["files"]] == [True]


def test_export_reports_a_file_that_lacks_part_of_its_set(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    festival.wait_for_segments(1)
    origin: int = festival.describe_stream(FEED)["published_at"] - 2
    directory = tmp_path / "sets"

    def export_set(start: int, end: int, *options: object, expected_status: int) -> Any:
        import_sets(festival.crew, [("A", origin + start, origin + end)], "--time-zone", TIME_ZONE)
        wait_until(lambda: time.time() > origin + end + 7, "the end of the set")
        return festival.crew.run_json(
            *("export", "--sets", "--copy", "-o", directory, *options),
            expected_status=expected_status,
        )

    festival.wait_for_segments(3)
    export_set(0, 2, expected_status=0)
    (path,) = directory.iterdir()
    content = path.read_bytes()
    assert export_set(0, 2, expected_status=0)["files"][0]["is_kept"]
    (failure,) = export_set(0, 4, expected_status=3)["failures"]
    assert "the file has 2 s of the set's 4 s" in failure["message"]
    assert path.read_bytes() == content

    # Three poles that have never been seen may store a version that shows the first minute.
    for index in range(3):
        site.issue_key("pole", f"unseen-{index}")
    festival.crew.stop()
    site.start()
    (file,) = export_set(-60, 4, expected_status=3)["files"]
    assert not file["is_complete"]
    assert Path(file["path"] + ".partial").is_dir()


def test_a_bad_import_names_its_cause_and_changes_nothing(site: Site, tmp_path: Path) -> None:
    pole = site.add_pole()
    url = pole.enable_gateway()
    site.start()
    example_path = ROOT / "examples/lineup.csv"

    def get_error(*arguments: object) -> str:
        return str(run_lineup(pole, "import", *arguments, expected_status=2)["error"]["message"])

    assert "--time-zone is required" in get_error(example_path)
    imported = run_lineup(pole, "import", example_path, "--time-zone", "Europe/London")
    assert len(imported["sets"]) == 5
    bad_path = tmp_path / "bad.csv"
    bad_path.write_text(example_path.read_text().replace("21:00", "19:30"))
    assert "bad.csv: line 3: 'Ferns, Foxes & Co.' starts at" in get_error(bad_path)
    assert "'Mars' is not a time zone" in get_error(example_path, "--time-zone", "Mars")
    assert "is not a PNG" in get_error(example_path, "--festival", "New", "--logo", bad_path)
    assert "the limit is 8192" in get_error(example_path, "--logo", ROOT / "docs/images/player.png")
    bad_path.write_text(example_path.read_text(), encoding="cp1252")
    assert "line 5: the act is not UTF-8" in get_error(bad_path)
    assert run_lineup(pole, "import", bad_path, "--encoding", "windows-1252") == imported

    pole.kill()
    site.start()
    assert pole.run_json("lineup", "show") == imported
    assert len(fetch_url(f"{url}/api/lineup").parse_json()["stages"]) == 2
    run_lineup(pole, "clear")
    assert fetch_url(f"{url}/api/lineup").status == 404


def test_a_large_logo_is_no_part_of_the_first_page_load(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    festival.publish_clip()
    logo_path = tmp_path / "logo.svg"
    logo_path.write_text((ROOT / "web/src/common/logo.svg").read_text() + 4000 * " ")
    now = int(time.time())
    options = ("--time-zone", TIME_ZONE, "--festival", "Hartwell Ridge", "--logo", logo_path)
    import_sets(festival.crew, [("Opener", now, now + 3600)], *options)
    with open_page() as page:
        page.load_url(festival.url)
        page.wait_for_text("Hartwell Ridge")
        assert page.evaluate_script("!document.querySelector('img[src*=lineup]')")
        page.click_element(".replays .card")
        page.click_element(".brand")
        page.wait_for_script("document.querySelector('.brand img[src*=lineup]')?.naturalWidth")

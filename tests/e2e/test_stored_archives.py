"""Resumes the archive and the download that a released version left unfinished.

To write a fixture: RIDGECAST_BIN=RELEASE/bin python3 test_stored_archives.py RELEASE
"""

import json
import sys
import tempfile
from pathlib import Path

import pytest

from disk_faults import erase_layers
from mesh import Node, Site
from programs import count_video_frames, run_program
from test_stored_formats import StoredSite

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
RELEASES = ["82b5ee6", "1cce79a"]
FEED = "/hartwell/feed"


def start_pole_without_segment(site: Site, release: str, segment: int) -> Node:
    """Starts a lone pole that lacks `segment` of the latest version of FEED."""
    stored = StoredSite(site, FIXTURE_DIRECTORY / f"site-{release}.tar.xz")
    (feed,) = [stream for stream in stored.expected["catalog"] if stream["name"] == FEED]
    pole = stored.poles[1]
    pole.config["data_directory"] = pole.directory / pole.config["data_directory"]
    erase_layers(pole, feed["id"], segment)
    pole.start()
    site.wait_for_routes()
    return pole


def run_exports(pole: Node, output_directory: Path, expected_status: int) -> None:
    options = ["--copy", "--timeout", 2, "-o"]
    pole.run_command(
        "export", FEED, *options, output_directory / "feed.mkv", expected_status=expected_status
    )
    for prefix, status in ((FEED, expected_status), ("/hartwell/clip", 0)):
        arguments = ["export", "--all", prefix, *options, output_directory / "archive"]
        pole.run_command(*arguments, expected_status=status)


@pytest.mark.parametrize("release", RELEASES)
def test_unfinished_outputs_resume(site: Site, tmp_path: Path, release: str) -> None:
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    # Python's tarfile would round the modification times, which FILE.partial records.
    fixture = FIXTURE_DIRECTORY / f"archive-{release}.tar.xz"
    run_program("tar", "xf", fixture, "-C", output_directory)
    videos = sorted(output_directory.rglob("*.mkv"))
    complete_videos = [path for path in videos if not Path(f"{path}.partial").exists()]
    write_times = [path.stat().st_mtime_ns for path in complete_videos]
    assert [count_video_frames(path) for path in videos] == [120, 120, 60, 180]

    # Segment 0 now exists only in FILE.partial.
    run_exports(start_pole_without_segment(site, release, 0), output_directory, 0)
    assert sorted(output_directory.rglob("*.mkv")) == videos
    assert [count_video_frames(path) for path in videos] == [120, 120, 120, 240]
    assert [path.stat().st_mtime_ns for path in complete_videos] == write_times
    descriptions = output_directory.rglob("*.json")
    assert [json.loads(path.read_text())["is_complete"] for path in descriptions] == [True] * 3
    assert not list(output_directory.rglob("*.partial"))


def create_fixture(release: str, directory: Path) -> None:
    output_directory = directory / "output"
    output_directory.mkdir()
    with Site(directory) as site:
        run_exports(start_pole_without_segment(site, release, 1), output_directory, 3)
    fixture = FIXTURE_DIRECTORY / f"archive-{release}.tar.xz"
    run_program("tar", "cJf", fixture, "--format=posix", "-C", output_directory, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_fixture(sys.argv[1], Path(temporary_directory))

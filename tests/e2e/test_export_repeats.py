"""A repeated export never replaces a file with less, and resumes whatever state it finds."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from disk_faults import erase_layers
from mesh import Site
from programs import BIN, count_video_frames, run_program, wait_until
from session import encode_request, send_request
from test_export import FEED, RecordedSite
from video import create_pattern

OPTIONS = ["--copy", "--timeout", 2]


@pytest.fixture(scope="module")
def stopped_site(module_site: Site) -> RecordedSite:
    return RecordedSite(module_site)


@pytest.fixture
def feed_site(stopped_site: RecordedSite) -> Iterator[RecordedSite]:
    yield stopped_site
    stopped_site.site.stop()


def get_feed_path(feed_site: RecordedSite, archive: Path) -> Path:
    (path,) = archive.glob(f"*.{feed_site.feed['version']}.000000.mkv")
    return path


def test_a_file_outlives_damage_to_its_spool(feed_site: RecordedSite, tmp_path: Path) -> None:
    output = tmp_path / "feed.mkv"
    arguments = ["export", FEED, "-o", output, *OPTIONS]
    pole = feed_site.start_poles(*[[4, 4, 0, 4, 4]] * 3)
    pole.run_command(*arguments, expected_status=3)
    contents = output.read_bytes()
    assert "--force" in pole.run_command(*arguments, "--layers", 2, expected_status=2).stderr
    next(tmp_path.glob(f"*/{feed_site.feed['id']}-000001.segment")).unlink()
    next(tmp_path.glob("*/*-000003.segment")).write_bytes(b"")

    for layer_counts in ([4, 0, 4, 4, 4], [4, 2, 4, 4, 4]):
        feed_site.start_poles(*[layer_counts] * 3)
        assert "was kept" in pole.run_command(*arguments, expected_status=1).stderr
        assert output.read_bytes() == contents

    feed_site.start_poles([0, 4, 4, 4, 0])
    pole.run_command(*arguments)
    assert count_video_frames(output) == 330
    assert list(tmp_path.iterdir()) == [output]


def test_a_copy_resumes_unless_its_file_was_changed(
    feed_site: RecordedSite, tmp_path: Path
) -> None:
    pole = feed_site.start_poles(*[[4, 4, 0, 4, 4]] * 3)
    (original := tmp_path / "original").mkdir()
    pole.run_command("export", FEED, "-o", original / "feed.mkv", *OPTIONS, expected_status=3)
    shutil.copytree(original, tmp_path / "copy", copy_function=shutil.copyfile)
    with (original / "feed.mkv").open("r+b") as file:
        file.write(b"edited")

    feed_site.start_poles([4, 4, 4, 4, 4])
    pole.run_command("export", FEED, "-o", original / "feed.mkv", *OPTIONS, expected_status=2)
    pole.run_command("export", FEED, "-o", tmp_path / "copy/feed.mkv", *OPTIONS)
    assert count_video_frames(tmp_path / "copy/feed.mkv") == 330


@pytest.mark.parametrize("description", [None, ""], ids=["missing", "empty"])
def test_a_file_without_its_description_gives_way_only_to_a_complete_one(
    feed_site: RecordedSite, tmp_path: Path, description: str | None
) -> None:
    arguments = ["export", "--all", FEED, "-o", tmp_path, *OPTIONS]
    pole = feed_site.start_poles(*[[4, 4, 4, 4, 4]] * 3)
    pole.run_command(*arguments)
    for path in tmp_path.glob("*.json"):
        path.unlink() if description is None else path.write_text(description)

    feed_site.start_poles(*[[4, 0, 4, 4, 4]] * 3)
    assert len(pole.run_json(*arguments, expected_status=3)["failures"]) == 1
    assert count_video_frames(get_feed_path(feed_site, tmp_path)) == 300

    feed_site.start_poles([4, 4, 4, 4, 4])
    assert len(pole.run_json(*arguments)["files"]) == 2
    assert len(list(tmp_path.iterdir())) == 4


@pytest.mark.parametrize("scope", [[FEED], ["--all", FEED]], ids=["feed", "archive"])
def test_a_repeat_keeps_an_end_that_is_now_unreachable(
    feed_site: RecordedSite, tmp_path: Path, scope: list[str]
) -> None:
    arguments = ["export", *scope, "-o", tmp_path / "output.mkv", *OPTIONS]
    pole = feed_site.start_poles([0, 0, 0, 4, 4])
    pole.run_command(*arguments, expected_status=3)
    feed_site.start_poles([4, 4, 4, 0, 0])
    pole.run_command(*arguments)
    videos = [path for path in tmp_path.rglob("*.mkv") if path.is_file()]
    assert sum(map(count_video_frames, videos)) == 330


def test_an_archive_has_one_writer(feed_site: RecordedSite, tmp_path: Path) -> None:
    pole = feed_site.start_poles(*[[4, 4, 4, 4, 4]] * 3)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = pole.run_command("export", "--all", "-o", tmp_path, expected_status=1)
    os.close(descriptor)
    assert "in use by another export" in result.stderr and not list(tmp_path.iterdir())


def test_a_disk_without_permissions_takes_a_download(
    feed_site: RecordedSite, tmp_path: Path
) -> None:
    pole = feed_site.start_poles(*[[4, 4, 4, 4, 4]] * 3)
    # As a FAT disk does.
    tracer = ["strace", "-f", "-o", os.devnull, "-e", "inject=?chmod,fchmodat:error=EPERM"]
    arguments = ["export", FEED, "-o", tmp_path / "feed.mkv", *OPTIONS, "--socket", pole.socket]
    run_program(*tracer, BIN / "ridgecast", *arguments)
    assert count_video_frames(tmp_path / "feed.mkv") == 330


def test_one_silent_pole_leaves_an_unsigned_end_unknown(
    feed_site: RecordedSite, tmp_path: Path
) -> None:
    arguments = ["export", FEED, "-o", tmp_path / "feed.mkv", *OPTIONS]
    pole, _ = (feed_site.start_pole(index, [4, 4, 4, 0, 0]) for index in range(2))
    feed_site.site.wait_for_routes()
    result = pole.run_json(*arguments, expected_status=3)
    assert [(gap["first_segment"], gap["segment_count"]) for gap in result["gaps"]] == [(3, None)]
    # Both poles run copies of their disks, which could be older than a version on the third.
    assert not result["is_list_complete"]

    feed_site.start_pole(2, [4, 4, 4, 4, 4])
    feed_site.site.wait_for_routes()
    result = pole.run_json(*arguments)
    assert (result["duration"], result["is_list_complete"]) == (11, True)


def test_a_repeat_keeps_segments_that_have_expired(site: Site, tmp_path: Path) -> None:
    camera, *poles = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=20)
    feed = camera.run_json("publish", FEED, video, "--live", "--retention", 60)["stream"]
    poles[0].wait_for_name(FEED)
    site.stop()
    site.nodes.remove(camera)
    for pole in poles:
        erase_layers(pole, feed["id"], 1)
    site.start()
    arguments = ["export", FEED, "-o", tmp_path / "feed.mkv", *OPTIONS]
    assert poles[0].run_json(*arguments, expected_status=3)["segment_count"] == 9

    request = encode_request("get_first_segment", stream=feed["id"])
    wait_until(lambda: int(next(send_request(poles[0], request))[0]["result"]) >= 2, "expiry", 120)
    result = poles[0].run_json(*arguments)
    assert [gap["first_segment"] for gap in result["expired_gaps"]] == [1]
    assert count_video_frames(tmp_path / "feed.mkv") == 540

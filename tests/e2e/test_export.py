"""export, get and cut when the camera is dead and parts of its feed are missing."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from browser import WEB_ROOT
from crew_site import Device
from disk_faults import erase_layers
from mesh import Node, Site
from programs import count_video_frames, wait_until
from video import create_pattern

FEED = "/hartwell/live/main"
CLIP = "/hartwell/replay/a%2F..%3F"


class RecordedSite:
    """Three poles hold a clip, a feed of 1 s, and a second version whose camera lost power."""

    def __init__(self, site: Site) -> None:
        self.site = site
        camera, *self.poles = site.add_chain()
        site.start()
        video = create_pattern(site.directory / "input.mp4", size="64x64", duration=4)
        camera.run_command("publish", CLIP, video, "--title", "Goal")
        camera.run_command("publish", FEED, video, "--live", "--duration", 1)
        command = camera.start_command("publish", FEED, video, "--live", "--loop")
        wait_until(
            lambda: int(camera.get_publication(FEED)["fully_acknowledged_count"]) > 5, "custody"
        )
        self.feed = camera.get_publication(FEED)["stream"]
        self.key = camera.config["key"]
        camera.kill()
        command.kill()
        site.nodes.remove(camera)
        site.stop()
        for pole in self.poles:
            for segment in range(5, 100):
                erase_layers(pole, self.feed["id"], segment)
            shutil.copytree(pole.directory / "data", pole.directory / "image")

    def start_pole(self, index: int, layer_counts: list[int]) -> Node:
        """Starts a pole that has `layer_counts[n]` layers of segment n of the second version."""
        pole = self.poles[index]
        pole.stop()
        shutil.rmtree(pole.directory / "data")
        shutil.copytree(pole.directory / "image", pole.directory / "data")
        for segment, layer_count in enumerate(layer_counts):
            erase_layers(pole, self.feed["id"], segment, layer_count)
        pole.start()
        return pole

    def start_poles(self, *layer_counts: list[int]) -> Node:
        """Restarts all poles, so that the end is certain. Those with no argument are empty."""
        self.site.stop()
        for index in range(len(self.poles)):
            self.start_pole(index, layer_counts[index] if index < len(layer_counts) else [0] * 5)
        self.site.wait_for_routes()
        return self.poles[0]


@pytest.fixture(scope="module")
def recorded_site(module_site: Site) -> RecordedSite:
    return RecordedSite(module_site)


@pytest.fixture
def recorded(recorded_site: RecordedSite) -> Iterator[RecordedSite]:
    yield recorded_site
    recorded_site.site.stop()


def list_gaps(result: Any) -> list[tuple[Any, ...]]:
    fields = ("first_segment", "segment_count", "layer_count", "output_time")
    return [tuple(gap[field] for field in fields) for gap in result["gaps"]]


def test_export_lists_gaps_and_fills_them_later(recorded: RecordedSite, tmp_path: Path) -> None:
    pole = recorded.start_poles([4, 0, 0, 2, 0], [0, 0, 0, 1, 4])
    output = tmp_path / "feed.mkv"
    arguments = ["export", FEED, "-o", output, "--timeout", 3]
    result = pole.run_json(*arguments, expected_status=3)
    assert list_gaps(result) == [(1, 2, 0, 3), (3, 1, 2, 3)]
    assert (result["segment_count"], result["duration"], count_video_frames(output)) == (4, 7, 210)
    assert "--force" in pole.run_command("export", CLIP, "-o", output, expected_status=2).stderr

    # Segments 0 and 4 now exist only in the first export's spool.
    recorded.site.stop()
    recorded.start_poles([0, 4, 4, 4, 1])
    result = pole.run_json(*arguments)
    assert (result["gaps"], result["duration"], count_video_frames(output)) == ([], 11, 330)
    assert list(tmp_path.iterdir()) == [output]


def test_the_desk_refuses_a_range_with_a_gap(recorded: RecordedSite) -> None:
    recorded.poles[0].enable_gateway(web_root=WEB_ROOT)
    desk = Device(recorded.start_poles([4, 4, 0, 4, 4]), "desk", "--replays", "/hartwell/replay")
    del recorded.poles[0].config["gateway"]
    cut = {"source": FEED, "name": "/hartwell/replay/gap", "title": "", "start": 0, "end": 10}
    assert "the video at 4 s of" in desk.get_error("cut", **cut)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_get_resumes(
    recorded: RecordedSite, tmp_path: Path, signal_number: int
) -> None:
    pole = recorded.start_poles([4, 4, 4, 0, 4])
    output = tmp_path / "feed.mp4"
    command = pole.start_command("get", FEED, "-o", output, "--timeout", 300)
    wait_until(lambda: len(list(tmp_path.glob("*/*.segment"))) == 5, "five spooled segments")
    command.send_signal(signal_number)
    assert command.wait(timeout=60) in (1, -signal.SIGKILL) and not output.exists()
    next(tmp_path.glob("*/*-000002.segment")).write_bytes(b"truncated by a power loss")

    recorded.start_poles([0, 0, 4, 4, 1])
    pole.run_command("get", FEED, "-o", output)
    assert count_video_frames(output) == 330
    assert list(tmp_path.iterdir()) == [output]


def test_get_selects_versions(recorded: RecordedSite, tmp_path: Path) -> None:
    pole = recorded.start_poles([4, 4, 0, 0, 0], [0, 0, 4, 4, 4])
    for arguments, expected_duration in [
        ([FEED, "--last", 10.5], 11),
        ([FEED, "--last", 4], 4),
        ([FEED, "--start", 4], 6),
        ([recorded.feed["versioned_name"]], 10),
    ]:
        result = pole.run_json("get", *arguments, "-o", tmp_path / "feed.mkv", "--force")
        assert result["duration"] == expected_duration


def test_a_short_cut_says_so(recorded: RecordedSite) -> None:
    pole = recorded.start_poles(*[[4, 0, 4, 4, 1]] * 3)
    arguments = ["cut", FEED, "/hartwell/replay/cut", "--key", recorded.key]
    result = pole.run_command(*arguments, "--start", 4, "--duration", 20)
    assert "the cut is 4.0 s long, shorter than the 20.0 s requested" in result.stderr
    assert pole.run_json(*arguments, "--last", 4)["is_shortened"]
    assert not pole.run_json(*arguments, "--start", 5, "--duration", 3)["is_shortened"]
    assert "segment 1 " in pole.run_command(*arguments, "--last", 10, expected_status=1).stderr


def test_export_all_adds_only_what_the_archive_lacks(
    recorded: RecordedSite, tmp_path: Path
) -> None:
    pole = recorded.start_poles([4, 0, 4, 0, 0])
    arguments = ["export", "--all", "-o", tmp_path, "--timeout", 3]
    files = pole.run_json(*arguments, expected_status=3)["files"]
    assert [list_gaps(file) for file in files] == [[], [(1, 1, 0, 2)], []]
    clip_path = tmp_path / files[2]["file"]
    assert json.loads(Path(f"{clip_path}.json").read_text())["streams"][0]["title"] == "Goal"
    written_at = clip_path.stat().st_mtime_ns

    recorded.start_poles([4, 4, 4, 0, 0])
    assert len(pole.run_json(*arguments)["files"]) == 3
    recorded.start_poles([0, 0, 0, 4, 4])
    files = pole.run_json(*arguments)["files"]
    assert [count_video_frames(tmp_path / file["file"]) for file in files] == [30, 180, 120, 120]
    assert clip_path.stat().st_mtime_ns == written_at
    assert len(list(tmp_path.iterdir())) == 8


def test_export_all_is_incomplete_on_a_node_that_reaches_no_pole(site: Site) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=2)
    publisher.run_command("publish", CLIP, video)
    arguments = ["export", "--all", "-o", site.directory / "archive", "--copy"]
    assert publisher.run_json(*arguments)["is_list_complete"]
    for pole in poles:
        pole.stop()
    result = publisher.run_json(*arguments, expected_status=3)
    assert [file["is_complete"] for file in result["files"]] == [True]
    assert (result["is_list_complete"], result["is_complete"]) == (False, False)


def test_export_follow_falls_behind_on_a_node_that_reaches_no_pole(site: Site) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=2)
    publisher.run_command("publish", CLIP, video)
    output_path = site.directory / "output.txt"

    def start_archive() -> subprocess.Popen[bytes]:
        with output_path.open("w") as output:
            return publisher.start_command(
                *("export", "--all", "--follow", "--interval", 1, "--copy", "--json"),
                *("-o", site.directory / "archive"),
                stdout=output,
            )

    def list_results() -> list[Any]:
        # Only the end of a result has an unindented brace.
        return [json.loads(text + "}") for text in output_path.read_text().split("\n}")[:-1]]

    def list_incomplete_lags() -> list[Any]:
        """Returns the lags of the passes after the last one with a complete list."""
        lags: list[Any] = []
        for result in list_results():
            lags = [] if result["is_list_complete"] else [*lags, result["lag_s"]]
        return lags

    command = start_archive()
    wait_until(lambda: any(item["is_list_complete"] for item in list_results()), "a complete list")
    for pole in poles:
        pole.stop()
    wait_until(lambda: len(list_incomplete_lags()) >= 4, "four incomplete passes", timeout=120)
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 3
    # Passes start at least 1 s apart.
    lags = list_incomplete_lags()
    assert lags[3] > lags[1] and lags[3] >= 4

    command = start_archive()
    wait_until(list_results, "a pass")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 3
    assert set(list_incomplete_lags()) == {None}


def test_export_follow_adds_new_video_until_interrupted(site: Site) -> None:
    publisher, pole, *_ = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=2)
    archive = site.directory / "archive"
    arguments = ["export", "--all", "--follow", "--interval", 1, "-o", archive, "--copy"]
    output_path = site.directory / "output.txt"
    with output_path.open("w") as output:
        command = pole.start_command(*arguments, stdout=output)
    for count in (1, 2):
        publisher.run_command("publish", f"{CLIP}{count}", video)
        report = f"has {count} video files, 0 of them with gaps; 0 versions were skipped. It is"
        wait_until(lambda: report in output_path.read_text(), f"a pass with {count} files")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0
    assert [count_video_frames(path) for path in archive.glob("*.mkv")] == [60, 60]
    assert (
        "--all"
        in pole.run_command("export", CLIP, "--follow", "-o", archive, expected_status=2).stderr
    )


def test_export_all_fetches_other_origins_while_one_is_unavailable(site: Site) -> None:
    first, *poles = site.add_chain()
    others = [site.add_publisher() for _ in range(2)]
    for publisher in others:
        site.link_nodes(publisher, poles[0])
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=4)
    streams = [
        publisher.run_json("publish", f"/hartwell/clip{index}", video)["stream"]
        for index, publisher in enumerate([first, *others])
    ]
    site.stop()
    site.nodes[:] = poles
    # An export that takes one stream at a time starts with one of these, and waits for it.
    lost_streams = [streams[0], min(streams, key=lambda stream: str(stream["origin"]))]
    for pole in poles:
        for stream in lost_streams:
            erase_layers(pole, stream["id"], 0)
    site.start()
    archive = site.directory / "archive"
    arguments = ["export", "--all", "--copy", "-o", archive, "--timeout"]
    command = poles[0].start_command(*arguments, "10m")
    wait_until(lambda: any(archive.glob("*.mkv.json")), "the file of another origin")
    command.kill()
    command.wait()

    files = poles[0].run_json(*arguments, 2, expected_status=3)["files"]
    assert [file["is_complete"] for file in files] == [item not in lost_streams for item in streams]

"""publish, get, cut and export, across crashes of the command and of the daemon."""

import json
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from mesh import Node, Site
from programs import wait_until
from video import DecodedVideo, create_pattern

CLIP = "/hartwell/replay/goal"
FEED = "/hartwell/live/main"


@pytest.fixture
def nodes(site: Site) -> list[Node]:
    chain = site.add_chain()
    site.start()
    return chain


@pytest.fixture(scope="module")
def footage(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return create_pattern(tmp_path_factory.mktemp("footage") / "input.mp4", duration=4)


def list_versioned_publications(node: Node) -> list[Any]:
    return [status for status in node.get_status()["publications"] if status["stream"]]


def wait_for_feed_custody(node: Node, segment_count: int, version_count: int = 1) -> None:
    def count_versions() -> int:
        statuses = list_versioned_publications(node)
        return sum(status["fully_acknowledged_count"] >= segment_count for status in statuses)

    wait_until(lambda: count_versions() == version_count, f"custody of {segment_count} segments")


def fetch_digests(node: Node, name: str, directory: Path, *arguments: object) -> list[str]:
    node.run_command("get", name, "--raw", directory, *arguments)
    subprocess.run(["sha256sum", "--quiet", "--check", "SHA256SUMS"], cwd=directory, check=True)
    return (directory / "SHA256SUMS").read_text().split()[::2]


def test_get_writes_each_layer_prefix(nodes: list[Node], footage: Path, tmp_path: Path) -> None:
    nodes[0].run_command("publish", CLIP, footage, "--digests", tmp_path / "published")
    expected_digests = (tmp_path / "published").read_text().split()[::2]
    assert len(expected_digests) == 8
    assert fetch_digests(nodes[-1], CLIP, tmp_path / "raw") == expected_digests
    for layers, extension, width in (
        (1, "mp4", 320),
        (2, "mkv", 320),
        (3, "webm", 320),
        (4, "mp4", 320),
    ):
        path = tmp_path / f"output.{extension}"
        nodes[-1].run_command("get", CLIP, "-o", path, "--layers", layers, "--force")
        video = DecodedVideo(path)
        assert (video.frame_count, video.size[0], video.duration) == (120, width, 4)


def test_failed_get_keeps_the_existing_file(site: Site, footage: Path, tmp_path: Path) -> None:
    publisher, pole = site.add_publisher(), site.add_pole(custody_mb=0)
    site.link_nodes(publisher, pole)
    site.start()
    result = publisher.run_command("publish", CLIP, footage, "--timeout", 1, expected_status=1)
    assert "not safe to leave" in result.stderr
    pole.wait_for_name(CLIP)
    pole.run_command("get", CLIP, "-o", tmp_path / "goal.mp4", "--duration", 2)
    expected_contents = (tmp_path / "goal.mp4").read_bytes()
    publisher.stop()
    arguments = ["get", CLIP, "-o", tmp_path / "goal.mp4", "--raw", tmp_path / "raw"]
    assert "pass --force" in pole.run_command(*arguments, expected_status=2).stderr
    result = pole.run_command(*arguments, "--force", "--timeout", 2, expected_status=1)
    assert "cannot fetch segment 1" in result.stderr
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [expected_contents]


@pytest.mark.parametrize("victim", ["command", "daemon"])
def test_publish_resumes_with_the_same_version(
    nodes: list[Node], footage: Path, victim: str
) -> None:
    publisher = nodes[0]
    nodes[-1].stop()
    arguments = ["publish", CLIP, footage, "--json"]
    command = publisher.start_command(*arguments, stdout=subprocess.PIPE)
    nodes[1].wait_for_name(CLIP)
    expected_version = nodes[1].run_json("ls", CLIP)["streams"][0]["version"]
    assert command.poll() is None, "two poles are not enough to leave"
    if victim == "command":
        command.kill()
        command = publisher.start_command(*arguments, stdout=subprocess.PIPE)
    else:
        publisher.kill()
    publisher.site.start()
    status = json.loads(command.communicate(timeout=120)[0])
    assert (command.returncode, status["min_copy_count"]) == (0, 3)
    assert status["stream"]["version"] == expected_version


def test_only_the_latest_version_is_reused(nodes: list[Node], footage: Path) -> None:
    versions = [
        nodes[0].run_json("publish", CLIP, footage, "--duration", duration)["stream"]["version"]
        for duration in (1, 1, 2, 1)
    ]
    assert versions[0] == versions[1] < versions[2] < versions[3]


def test_retention(nodes: list[Node], footage: Path) -> None:
    stream = nodes[0].run_json("publish", CLIP, footage, "--retention", "1.5d")["stream"]
    assert stream["retain_until"] - stream["published_at"] == 36 * 3600


def test_cut_has_the_bytes_of_its_source(nodes: list[Node], footage: Path, tmp_path: Path) -> None:
    nodes[0].start_command("publish", FEED, footage, "--live", "--loop")
    wait_for_feed_custody(nodes[0], 3)
    stream = nodes[0].run_json("cut", FEED, CLIP, "--last", "4s", "--title", "Goal")["stream"]
    assert (stream["title"], stream["duration"]) == ("Goal", 4)
    start_time = 2 * stream["cut"]["first_segment"]
    assert start_time > 0
    assert fetch_digests(nodes[-1], CLIP, tmp_path / "cut") == fetch_digests(
        nodes[-1], FEED, tmp_path / "feed", "--start", start_time, "--duration", 4
    )
    nodes[-1].run_command("get", CLIP, "-o", tmp_path / "cut.mp4")
    video = DecodedVideo(tmp_path / "cut.mp4")
    assert (video.frame_count, video.duration) == (120, 4)


def test_export_joins_the_versions_of_a_feed(
    nodes: list[Node], footage: Path, tmp_path: Path
) -> None:
    publisher = nodes[0]
    publisher.run_command("publish", FEED, footage, "--live", "--duration", "0.5")
    command = publisher.start_command("publish", FEED, footage, "--live", "--loop")
    wait_for_feed_custody(publisher, 1, version_count=2)
    publisher.kill()
    publisher.start()
    wait_for_feed_custody(publisher, 1, version_count=3)
    command.send_signal(signal.SIGTERM)
    assert command.wait(timeout=60) == 0
    statuses = list_versioned_publications(publisher)
    publisher.stop()

    result = nodes[-1].run_json("export", FEED, "-o", tmp_path / "feed.mkv")
    assert len(result["streams"]) == 3
    assert result["segment_count"] == sum(status["segment_count"] for status in statuses)
    video = DecodedVideo(tmp_path / "feed.mkv")
    assert video.frame_count == round(result["duration"] * 30)
    assert video.find_marker_times() == pytest.approx((1.5, 1.5), abs=0.015)


def test_a_feed_fails_if_its_daemon_loses_unacknowledged_segments(
    site: Site, footage: Path
) -> None:
    publisher = site.add_chain()[0]
    publisher.start()
    command = publisher.start_command(
        "publish", FEED, footage, "--live", "--loop", stderr=subprocess.PIPE
    )
    wait_until(
        lambda: int(publisher.get_publication(FEED).get("segment_count", 0)) >= 2, "2 segments"
    )
    publisher.kill()
    shutil.rmtree(publisher.config["data_directory"])
    site.start()
    wait_until(
        lambda: int(publisher.get_publication(FEED).get("leading_acknowledged_count", 0)) >= 1,
        "custody of the next version",
    )
    command.send_signal(signal.SIGTERM)
    assert b"may be lost" in command.communicate(timeout=60)[1]
    assert command.returncode == 1


def test_bad_arguments_are_refused(nodes: list[Node], footage: Path, tmp_path: Path) -> None:
    nodes[0].run_command("publish", CLIP, footage)
    cases: list[tuple[list[object], int, str]] = [
        (["publish", "/elsewhere/goal", footage], 1, "/elsewhere/goal"),
        (["publish", CLIP, footage, "--loop"], 2, "--live or --duration"),
        (["publish", CLIP, footage, "--retention", "soon"], 2, "--retention 'soon'"),
        (["publish", FEED, "srt://127.0.0.1:0?passphrase=short", "--live"], 2, "10 to 79"),
        (["get", "/hartwell/absent", "-o", tmp_path / "a.mp4"], 1, "/hartwell/absent"),
        (["get", CLIP, "-o", tmp_path / "a.doc"], 2, "must end in .mp4"),
        (["get", CLIP, "-o", tmp_path / "absent/a.mp4"], 2, "No such file"),
        (["cut", CLIP, "/hartwell/late", "--start", "1:30"], 2, "is 4.0 s long"),
    ]
    for arguments, expected_status, expected_cause in cases:
        result = nodes[0].run_command(*arguments, expected_status=expected_status)
        assert expected_cause in result.stderr
    assert not list(tmp_path.iterdir())

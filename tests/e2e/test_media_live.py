"""Each kind of live source is published, and its feed continues when it drops and returns."""

import os
import re
import signal
import socket
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path

import pytest

from mesh import Node, Site
from programs import BIN, run_program, wait_until
from video import BACKGROUND_LEVEL, DecodedVideo, create_pattern, get_pattern_arguments

ENCODER_OPTIONS = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -g 25 -c:a aac".split()


@pytest.fixture(scope="module")
def publisher(module_site: Site) -> Node:
    nodes = module_site.add_chain()
    module_site.start()
    return nodes[0]


def get_sender_command(location: str, size: str) -> list[str]:
    """Returns a command that sends 3 s of the test pattern to `location` in real time."""
    command = get_pattern_arguments(size, rate=25, duration=3)
    command.insert(1, "-re")
    if location.startswith("rtsp:"):
        camera = str(Path(__file__).with_name("rtsp_camera.py"))
        return [sys.executable, camera, location.split("/")[2], *command]
    container = "flv" if location.startswith("rtmp:") else "mpegts"
    return [*command, *ENCODER_OPTIONS, "-f", container, location]


def count_segments(node: Node, name: str) -> int:
    return sum(
        status["segment_count"]
        for status in node.get_status()["publications"]
        if status["stream"] and status["stream"]["name"] == name
    )


@pytest.mark.parametrize("template", ["srt://{}", "rtmp://{}/live/key", "rtsp://{}/stream", "-"])
def test_source_drops_and_returns(publisher: Node, tmp_path: Path, template: str) -> None:
    site, name = publisher.site, f"/hartwell/live/{tmp_path.name}"
    address, camera = site.allocate_address(), None
    location = template.format(address)
    if location.startswith("rtsp:"):
        # `publish` exits if a camera refuses its first connection.
        camera = site.start_process(*get_sender_command(location, "320x180"))
        wait_until(lambda: run_program("ss", "-Hltn", "src", address).stdout, "the camera's socket")
    command = publisher.start_command("publish", name, location, "--live", stdin=subprocess.PIPE)

    def send_pattern(size: str) -> bool:
        sender = site.start_process(*get_sender_command(location, size), stdout=command.stdin)
        return sender.wait(timeout=60) == 0

    if camera:
        assert camera.wait(timeout=60) == 0
    else:
        wait_until(lambda: send_pattern("320x180"), "the first connection")
    segment_count = count_segments(publisher, name)
    wait_until(lambda: count_segments(publisher, name) >= segment_count + 2, "the slate")
    wait_until(lambda: send_pattern("640x360"), "the second connection")
    segment_count = count_segments(publisher, name)
    wait_until(lambda: count_segments(publisher, name) > segment_count, "the last pictures")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0

    publisher.run_command("get", name, "-o", tmp_path / "feed.mp4")
    video = DecodedVideo(tmp_path / "feed.mp4")
    levels = video.background_levels
    marker_indices = [
        index
        for index, (before, after) in enumerate(pairwise(levels))
        if before == pytest.approx(BACKGROUND_LEVEL, abs=10) and after > 180
    ]
    assert (video.size, len(marker_indices)) == ((320, 180), 2)
    assert min(levels[slice(*marker_indices)]) < BACKGROUND_LEVEL - 20, "the slate is dark"
    for index in marker_indices:
        picture_time, sound_time = video.find_marker_times(index / 30 - 0.5)
        assert sound_time == pytest.approx(picture_time, abs=0.045)


@pytest.mark.parametrize("template", ["srt://{}", "rtmp://{}/live/key"])
def test_a_frozen_sender_is_replaced(publisher: Node, tmp_path: Path, template: str) -> None:
    site, name = publisher.site, f"/hartwell/live/{tmp_path.name}"
    location, log_path = template.format(site.allocate_address()), tmp_path / "log"
    with log_path.open("w") as log:
        command = publisher.start_command("publish", name, location, "--live", stderr=log)
    senders: list[subprocess.Popen[bytes]] = []

    def connect_sender(connection_count: int) -> bool:
        if len(senders) < connection_count or senders[-1].poll() is not None:
            sender = site.start_process(*get_sender_command(location, "320x180"))
            senders[connection_count - 1 :] = [sender]
        return log_path.read_text().count("Receiving from") >= connection_count

    wait_until(lambda: connect_sender(1), "the first connection")
    senders[0].send_signal(signal.SIGSTOP)
    wait_until(lambda: connect_sender(2), "the second connection")
    senders[0].kill()
    assert senders[1].wait(timeout=60) == 0
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0


def start_logged_feed(
    publisher: Node, log_path: Path, *arguments: object
) -> subprocess.Popen[bytes]:
    name = f"/hartwell/live/{log_path.parent.name}"
    with log_path.open("w") as log:
        return publisher.start_command(
            "publish", name, *arguments, "--live", "--preset", "light", stderr=log
        )


def test_an_rtmp_port_is_open_when_its_sender_leaves(publisher: Node, tmp_path: Path) -> None:
    address, log_path = publisher.site.allocate_address(), tmp_path / "log"
    url = f"rtmp://{address}/live/key"
    sender_command = f"ffmpeg -v error -re -f lavfi -i testsrc2=s=64x64 -f flv {url}".split()
    command = start_logged_feed(publisher, log_path, url)

    def start_sender(connection_count: int) -> subprocess.Popen[bytes]:
        sender = publisher.site.start_process(*sender_command)
        wait_until(lambda: log_path.read_text().count("Receiving") == connection_count, "a sender")
        return sender

    def wait_for_port() -> None:
        wait_until(lambda: run_program("ss", "-Hltn", "src", address).stdout, "the listener")

    wait_for_port()
    first_sender = start_sender(1)
    wait_for_port()
    first_sender.kill()
    second_sender = start_sender(2)
    wait_for_port()
    assert publisher.site.start_process(*sender_command).wait(timeout=60) != 0
    wait_until(lambda: "A second sender" in log_path.read_text(), "the notice")
    assert second_sender.poll() is None
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0
    second_sender.kill()


def test_a_stop_signal_keeps_the_srt_latency_buffer(publisher: Node, tmp_path: Path) -> None:
    address, log_path = publisher.site.allocate_address(), tmp_path / "log"
    path = create_pattern(tmp_path / "input.ts", "-c:v libx264", duration=5, marker_time=4)
    command = start_logged_feed(publisher, log_path, f"srt://{address}?latency=3000000")
    wait_until(lambda: run_program("ss", "-Hlun", "src", address).stdout, "the listener")
    url = f"srt://{address}?linger=30&connect_timeout=30000"
    run_program("ffmpeg", "-re", "-i", path, "-c", "copy", "-f", "mpegts", url)
    wait_until(lambda: "Receiving" in log_path.read_text(), "the first packets")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0
    publisher.run_command("get", f"/hartwell/live/{tmp_path.name}", "-o", tmp_path / "feed.mp4")
    assert max(DecodedVideo(tmp_path / "feed.mp4").background_levels) > 180


def test_a_starved_publisher_reports_how_late_it_is(publisher: Node, tmp_path: Path) -> None:
    log_path, path = tmp_path / "log", create_pattern(tmp_path / "input.mp4")
    command = start_logged_feed(publisher, log_path, path, "--loop")
    wait_until(lambda: count_segments(publisher, f"/hartwell/live/{tmp_path.name}"), "a segment")
    command.send_signal(signal.SIGSTOP)
    # The next segment is due within 2 s, and is late 3 s after that.
    time.sleep(5.5)
    command.send_signal(signal.SIGCONT)
    wait_until(lambda: re.search(r"the feed is [\d.]+ s late", log_path.read_text()), "the warning")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0


def test_a_piped_file_without_timestamps_is_paced(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "input.h264", size="64x64", duration=5)
    start_time = time.monotonic()
    command = publisher.start_command(
        *("publish", "/hartwell/live/raw", "-", "--live", "--preset", "light"),
        stdin=subprocess.PIPE,
    )
    command.communicate(path.read_bytes(), timeout=120)
    assert command.returncode == 0
    assert time.monotonic() - start_time > 4.5


def test_v4l2_camera_is_reopened_after_it_is_unplugged(publisher: Node, tmp_path: Path) -> None:
    name = "/hartwell/live/webcam"
    command = publisher.start_command(
        *("publish", name, "/dev/zero", "--live", "--duration", 8),
        env={**os.environ, "LD_PRELOAD": BIN.parent / "test-bin/libv4l2_mock.so"},
        stderr=subprocess.PIPE,
    )
    log = command.communicate(timeout=120)[1].decode()
    assert command.returncode == 0, log
    assert log.count("Receiving from V4L2 device") >= 2
    publisher.run_command("get", name, "-o", tmp_path / "feed.mp4")
    video = DecodedVideo(tmp_path / "feed.mp4")
    assert (video.size, video.frame_count) == ((320, 240), 240)


@pytest.mark.parametrize(
    ("scheme", "socket_type", "expected_cause"),
    [
        ("srt", socket.SOCK_DGRAM, "already in use"),
        ("rtmp", socket.SOCK_STREAM, "already in use"),
        ("rtsp", socket.SOCK_STREAM, "refused"),
    ],
)
def test_unusable_address_is_reported_without_its_secret(
    publisher: Node, scheme: str, socket_type: int, expected_cause: str
) -> None:
    with socket.socket(type=socket_type) as holder:
        holder.bind(("127.0.0.1", 0))
        url = f"{scheme}://127.0.0.1:{holder.getsockname()[1]}/live/secret"
        result = publisher.run_command("publish", "/hartwell/x", url, "--live", expected_status=2)
    assert expected_cause in result.stderr
    assert "secret" not in result.stderr

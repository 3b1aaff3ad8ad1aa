"""`publish` refuses or reports input that it cannot publish whole, and admits only its sender."""

import fcntl
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from mesh import Node
from programs import BIN, SAMPLE_VIDEO, run_program, wait_until
from round_trip import NAME, check_pattern, publish_and_fetch
from video import create_pattern


def publish_from_pipe(node: Node, contents: bytes) -> tuple[int, str]:
    command = node.start_command(
        *("publish", NAME, "-", "--preset", "light"), stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )
    log = command.communicate(contents, timeout=120)[1].decode()
    return command.returncode, log


@pytest.mark.parametrize("file_name", ["input.mkv", "input.ts", "input.mp4", "input.flv"])
def test_a_truncated_pipe_is_refused(publisher: Node, tmp_path: Path, file_name: str) -> None:
    path = tmp_path / file_name
    run_program("ffmpeg", "-i", SAMPLE_VIDEO, "-t", 3, "-c", "copy", "-movflags", "faststart", path)
    contents = path.read_bytes()
    assert publish_from_pipe(publisher, contents)[0] == 0
    status, log = publish_from_pipe(publisher, contents[: len(contents) // 2 | 1])
    assert status == 2, log


@pytest.mark.parametrize("flags", ["faststart", "frag_keyframe+empty_moov"])
def test_another_format_after_a_piped_mp4_is_refused(
    publisher: Node, tmp_path: Path, flags: str
) -> None:
    contents = create_pattern(tmp_path / "input.mp4", f"-g 30 -movflags {flags}").read_bytes()
    assert publish_from_pipe(publisher, contents + b"TAG" + bytes(125))[0] == 0
    status, log = publish_from_pipe(
        publisher, contents + create_pattern(tmp_path / "input.ts").read_bytes()
    )
    assert (status, "another recording" in log) == (2, True), log


@pytest.mark.parametrize(
    ("suffix", "other_suffix"),
    [("mkv", "ts"), ("wmv", "mp4"), ("avi", "mkv"), ("mxf", "ts"), ("ogv", "mp4")],
)
def test_another_format_after_a_recording_is_refused(
    publisher: Node, tmp_path: Path, suffix: str, other_suffix: str
) -> None:
    path, other_path = tmp_path / f"input.{suffix}", tmp_path / f"other.{other_suffix}"
    run_program("ffmpeg", "-f", "lavfi", "-i", "testsrc2=s=64x64:r=25:d=1", path, other_path)
    assert publish_from_pipe(publisher, path.read_bytes())[0] == 0
    path.write_bytes(path.read_bytes() + other_path.read_bytes())
    status, log = publish_from_pipe(publisher, path.read_bytes())
    assert (status, "another recording" in log) == (2, True), log
    result = publisher.run_command("publish", NAME, path, expected_status=2)
    assert "another recording" in result.stderr


def test_a_pipe_that_ends_inside_a_fragment_header_is_refused(
    publisher: Node, tmp_path: Path
) -> None:
    path = create_pattern(tmp_path / "input.mp4", "-g 30 -movflags frag_keyframe+empty_moov")
    contents = path.read_bytes()
    for byte_count in (4, 8, 20, 24, 40):
        status, log = publish_from_pipe(
            publisher, contents[: contents.rindex(b"moof") + byte_count]
        )
        assert status == 2, (byte_count, log)


def test_a_truncated_part_of_a_list_is_refused(publisher: Node, tmp_path: Path) -> None:
    contents = create_pattern(tmp_path / "whole.ts").read_bytes()
    (tmp_path / "short.ts").write_bytes(contents[: len(contents) * 2 // 3 | 1])
    path = tmp_path / "input.ffconcat"
    path.write_text("ffconcat version 1.0\nfile whole.ts\nfile whole.ts\n")
    publisher.run_command("publish", NAME, path, "--preset", "light")
    path.write_text("ffconcat version 1.0\r\nfile 'short.ts'\r\nfile whole.ts\r\n")
    result = publisher.run_command("publish", NAME, path, expected_status=2)
    assert "short.ts is truncated" in result.stderr


@pytest.mark.parametrize(
    ("file_name", "options"), [("input.mxf", "-c:v mpeg2video"), ("input.h264", "-bf 0")]
)
def test_a_zeroed_picture_gets_a_notice(
    publisher: Node, tmp_path: Path, file_name: str, options: str
) -> None:
    path = tmp_path / file_name
    source = ("-f", "lavfi", "-i", "testsrc2=s=320x240:r=25:d=2", "-g", 1)
    run_program("ffmpeg", *source, *options.split(), path)
    arguments = ("publish", NAME, path, "--preset", "light")
    assert "damaged" not in publisher.run_command(*arguments).stderr
    probe = run_program("ffprobe", "-show_entries", "packet=pos", "-of", "csv=p=0", path)
    start, end = (int(line.strip(",")) for line in probe.stdout.split()[20:22])
    contents = path.read_bytes()
    path.write_bytes(contents[:start] + bytes(end - start) + contents[end:])
    assert "damaged" in publisher.run_command(*arguments).stderr


def test_a_piped_avi_file_must_reach_its_declared_duration(publisher: Node, tmp_path: Path) -> None:
    contents = create_pattern(tmp_path / "input.avi", "-c:v mjpeg -an").read_bytes()
    assert publish_from_pipe(publisher, contents)[0] == 0
    status, log = publish_from_pipe(
        publisher, contents[: contents.index(b"00dc", len(contents) // 2)]
    )
    assert (status, "is truncated" in log) == (2, True), log


@pytest.mark.parametrize("format_name", ["flv", "matroska", "avi"])
def test_a_streamed_header_may_overstate_the_duration(publisher: Node, format_name: str) -> None:
    source = "-f lavfi -i testsrc2=size=64x64:duration=2 -t 100 -c:v libx264".split()
    contents = subprocess.check_output(["ffmpeg", "-v", "error", *source, "-f", format_name, "-"])
    status, log = publish_from_pipe(publisher, contents)
    assert status == 0, log


@pytest.mark.parametrize(
    ("file_name", "options", "trailer"),
    [
        ("input.mkv", "-live 1", b""),
        ("input.ogv", "", b"TAG" + bytes(125)),
        ("input.dv", "-s 720x576 -r 25 -pix_fmt yuv420p", b"TAG" + bytes(125)),
    ],
    ids=["matroska", "ogg", "dv"],
)
def test_a_whole_file_with_no_declared_length_is_published(
    publisher: Node, tmp_path: Path, file_name: str, options: str, trailer: bytes
) -> None:
    path = tmp_path / file_name
    run_program("ffmpeg", "-f", "lavfi", "-i", "testsrc2=s=64x64:d=1", *options.split(), path)
    path.write_bytes(path.read_bytes() + trailer)
    status = publisher.run_json("publish", NAME, path, "--preset", "light")
    assert status["stream"]["duration"] == pytest.approx(1, abs=0.1)


def test_a_subtitle_may_outlast_the_video(publisher: Node, tmp_path: Path) -> None:
    (tmp_path / "text.srt").write_text("1\n00:00:00,100 --> 00:00:30,000\nHello\n")
    path = create_pattern(tmp_path / "input.mkv", f"-i {tmp_path / 'text.srt'} -c:a flac")
    check_pattern(publish_and_fetch(publisher, path))


def test_the_fourth_of_six_unlabelled_channels_is_heard(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "input.mkv", "-c:a pcm_s16le -af 'pan=6C|c3=c0'")
    assert max(publish_and_fetch(publisher, path).samples) > 1000


def test_an_unsupported_colour_format_is_bad_input(publisher: Node, tmp_path: Path) -> None:
    tags = "-color_primaries bt2020 -color_trc bt709 -colorspace ictcp"
    path = create_pattern(tmp_path / "input.mp4", tags)
    assert "unsupported" in publisher.run_command("publish", NAME, path, expected_status=2).stderr


def test_a_cut_that_lacks_the_end_of_its_range_warns(publisher: Node, tmp_path: Path) -> None:
    publisher.run_command("publish", NAME, create_pattern(tmp_path / "input.mp4", duration=4))
    for duration_s, is_shortened in ((3, False), (4, True)):
        options = ("--start", 1, "--duration", duration_s)
        result = publisher.run_json("cut", NAME, "/hartwell/replay/cut", *options)
        assert result["is_shortened"] == is_shortened
    result = publisher.run_json("cut", NAME, "/hartwell/replay/cut", "--last", 2, "--duration", 4)
    assert (result["is_shortened"], result["requested_duration"]) == (True, 4)


def test_a_feed_outlives_the_reader_of_its_log(publisher: Node, tmp_path: Path) -> None:
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    path = create_pattern(tmp_path / "input.mp4")
    command = publisher.start_command("publish", NAME, path, "--live", stderr=write_descriptor)
    os.close(write_descriptor)
    assert command.wait(timeout=60) == 0


def create_full_pipe() -> tuple[int, int]:
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    return read_descriptor, write_descriptor


def test_a_feed_and_its_daemon_outlast_a_blocked_log(publisher: Node, tmp_path: Path) -> None:
    name, path = "/hartwell/live/blocked", create_pattern(tmp_path / "input.mp4")
    read_descriptor, write_descriptor = create_full_pipe()
    publisher.stop()
    try:
        publisher.process = publisher.site.start_process(
            BIN / "ridgecastd", "--config", publisher.write_config(), stderr=write_descriptor
        )
        wait_until(publisher.is_listening, "the control socket")
        command = publisher.start_command("publish", name, path, "--live", stderr=write_descriptor)
        assert command.wait(timeout=60) == 0
        assert publisher.get_publication(name)["fully_acknowledged_count"] == 2
    finally:
        os.close(read_descriptor)
        os.close(write_descriptor)
        publisher.stop()
        publisher.start()


def test_a_feed_outlives_its_digest_list(publisher: Node, tmp_path: Path) -> None:
    name, path = "/hartwell/live/digests", create_pattern(tmp_path / "input.mp4")
    publisher.run_command(
        "publish", name, path, "--live", "--digests", "/dev/full", expected_status=1
    )
    assert publisher.get_publication(name)["fully_acknowledged_count"] == 2


def test_an_rtmp_listener_admits_only_its_stream_key(publisher: Node, tmp_path: Path) -> None:
    address, log_path = publisher.site.allocate_address(), tmp_path / "log"
    path = create_pattern(tmp_path / "input.flv", "-c:v libx264 -c:a aac")
    with log_path.open("w") as log:
        command = publisher.start_command(
            "publish", "/hartwell/live/rtmp", f"rtmp://{address}/live/s3cret", "--live", stderr=log
        )

    def send_video(key: str) -> int:
        arguments = ("-re", "-i", path, "-c", "copy", "-f", "flv", f"rtmp://{address}/live/{key}")
        return publisher.site.start_process("ffmpeg", "-nostdin", *arguments).wait(timeout=60)

    wait_until(lambda: send_video("other") != 0 and "refused" in log_path.read_text(), "a refusal")
    for key in ("s3cre", "s3cret2", "(unmatched)"):
        assert send_video(key) != 0
    assert "Receiving" not in log_path.read_text()

    host, port = address.rsplit(":", 1)
    with socket.socket() as idle_connection:
        wait_until(lambda: idle_connection.connect_ex((host, int(port))) == 0, "the listener")
        wait_until(lambda: send_video("s3cret") == 0, "the sender with the key")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0
    assert "s3cret" not in log_path.read_text()


@pytest.mark.parametrize("key", ["ab+c/d/e==", "cam.flv", "cam.mp4", "cam?token=a/b"])
def test_an_rtmp_listener_admits_its_own_url(publisher: Node, tmp_path: Path, key: str) -> None:
    url = f"rtmp://{publisher.site.allocate_address()}/live/{key}"
    path = create_pattern(tmp_path / "input.flv", "-c:v libx264 -c:a aac")
    command = publisher.start_command("publish", "/hartwell/live/url", url, "--live")
    sender = ("ffmpeg", "-nostdin", "-re", "-i", path, "-c", "copy", "-f", "flv", url)
    wait_until(lambda: publisher.site.start_process(*sender).wait(timeout=60) == 0, "the sender")
    command.send_signal(signal.SIGINT)
    assert command.wait(timeout=60) == 0


@pytest.mark.parametrize(
    "suffix, codec", [("flv", "flv"), ("wmv", "wmv2"), ("asf", "libx264"), ("avi", "libx264")]
)
def test_long_frames_are_no_truncation(
    publisher: Node, tmp_path: Path, suffix: str, codec: str
) -> None:
    path = tmp_path / f"input.{suffix}"
    run_program("ffmpeg", "-r", 1, "-i", SAMPLE_VIDEO, "-an", "-frames:v", 6, "-c:v", codec, path)
    publisher.run_command("publish", NAME, path, "--preset", "light")


def test_a_file_that_lacks_one_long_frame_is_refused(publisher: Node, tmp_path: Path) -> None:
    path = tmp_path / "input.flv"
    run_program("ffmpeg", "-r", 1, "-i", SAMPLE_VIDEO, "-an", "-frames:v", 6, path)
    contents = path.read_bytes()
    # An FLV tag is followed by its size.
    path.write_bytes(contents[: -4 - int.from_bytes(contents[-4:], "big")])
    assert "declares" in publisher.run_command("publish", NAME, path, expected_status=2).stderr

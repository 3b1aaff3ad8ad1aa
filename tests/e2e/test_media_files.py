"""Ordinary files are published and come back right; unusable ones publish nothing."""

import math
import random
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from mesh import Node
from programs import SAMPLE_VIDEO, run_program
from round_trip import NAME, check_pattern, fetch_video, publish_and_fetch
from video import DecodedVideo, create_pattern

SAMPLES = SAMPLE_VIDEO.parents[1]
TO_HDR = (
    "-vf zscale=min=170m:pin=709:tin=709:m=2020_ncl:p=2020:t={}:npl=203,format=yuv420p10le "
    "-c:v libx265"
)


@pytest.mark.parametrize(
    ("file_name", "output_options", "pattern"),
    [
        ("25fps.mp4", "", {"rate": 25}),
        ("29.97fps.mov", "", {"rate": 29.97}),
        ("50fps.mkv", "", {"rate": 50}),
        ("60fps.ts", "", {"rate": 60}),
        ("variable-rate.mp4", r"-vf 'select=lt(n\,7)+eq(n\,30)+gt(n\,55)' -vsync vfr -bf 0", {}),
        ("anamorphic.mp4", "-s 240x180 -aspect 16:9", {}),
        ("hdr10.mp4", TO_HDR.format("smpte2084"), {}),
        ("hlg.mp4", TO_HDR.format("arib-std-b67"), {}),
        ("full-range-8khz-mono.avi", "-c:v mjpeg -c:a pcm_u8 -ar 8000", {}),
        ("prores-96khz-stereo.mov", "-c:v prores -c:a pcm_s24le -ar 96000 -ac 2", {}),
        ("5.1-centre.mp4", "-c:a ac3", {"audio_filter": "pan=5.1|FC=c0"}),
        ("5.1-rear.mp4", "", {"audio_filter": "pan=5.1|BL=c0|BR=c0"}),
        ("10-channels.mkv", "-c:a pcm_s16le -af 'pan=10C|c6=c0|c7=c0|c8=c0|c9=c0'", {}),
        ("3-channels.mkv", "-c:a pcm_s16le -af 'pan=3C|c2=c0'", {}),
        ("height-channels.mkv", "-c:a flac", {"audio_filter": "pan=FL+FR+TFL+TFR|TFL=c0|TFR=c0"}),
        ("asymmetric.mkv", "-c:a flac", {"audio_filter": "channelmap=0|0:FL+FC"}),
        ("rear-only.mkv", "-c:a flac", {"audio_filter": "channelmap=0|0:BL+BR"}),
        ("opposite-polarity.mkv", "-c:a flac", {"audio_filter": "pan=stereo|FL=c0|FR=-1*c0"}),
        ("late-short-audio.mkv", "-af atrim=0.7:1.5 -c:a flac", {}),
        ("late-start.mkv", "-output_ts_offset 500", {}),
    ],
)
def test_formats(
    publisher: Node, tmp_path: Path, file_name: str, output_options: str, pattern: dict[str, Any]
) -> None:
    path = create_pattern(tmp_path / file_name, output_options, **pattern)
    check_pattern(publish_and_fetch(publisher, path))


@pytest.mark.parametrize(("size", "expected"), [("180x320", (180, 320)), ("333x187", (332, 188))])
def test_sizes(publisher: Node, tmp_path: Path, size: str, expected: tuple[int, int]) -> None:
    path = create_pattern(tmp_path / "input.mp4", f"-vf scale={size},setsar=1")
    check_pattern(publish_and_fetch(publisher, path), expected)


@pytest.mark.parametrize(
    ("angle", "stored_as"),
    [(90, "transpose=clock"), (180, "hflip,vflip"), (270, "transpose=cclock")],
)
def test_rotation(publisher: Node, tmp_path: Path, angle: int, stored_as: str) -> None:
    stored = create_pattern(tmp_path / "stored.mp4", f"-vf {stored_as}", size="180x320")
    path = tmp_path / "rotated.mp4"
    run_program("ffmpeg", "-i", stored, "-c", "copy", "-metadata:s:v", f"rotate={angle}", path)
    check_pattern(publish_and_fetch(publisher, path), (180, 320))


@pytest.mark.parametrize(
    ("size", "pixel_format", "colour", "is_tagged"),
    [
        ("320x180", "yuv420p10le", "bt2020 bt709 bt2020nc tv", True),
        ("320x180", "yuv420p", "smpte432 bt709 bt709 pc", True),
        ("1920x1080", "yuv420p10le", "smpte432 bt709 bt709 pc", True),
        ("1920x1080", "bgr0", "bt2020 bt709 0 pc", True),
        ("320x180", "yuv420p10le", "smpte432 smpte2084 bt709 tv", True),
        ("320x180", "yuv420p", "bt709 bt709 bt709 pc", True),
        ("320x180", "yuv444p10le", "bt709 linear bt709 tv", True),
        ("320x180", "yuv444p", "bt709 bt709 ycgco tv", True),
        ("1280x720", "yuv420p", "bt709 bt709 smpte170m tv", True),
        ("1280x536", "yuv420p", "bt709 bt709 bt709 tv", False),
        ("720x576", "yuv420p", "bt709 bt709 smpte170m tv", False),
    ],
)
def test_colour(
    publisher: Node, tmp_path: Path, size: str, pixel_format: str, colour: str, is_tagged: bool
) -> None:
    source = (
        f"color=0x40A060:{size}:30:0.1,format=gbrp,zscale=pin=709:tin=709:min=gbr:rin=pc:"
        "p={}:t={}:m={}:r={}:npl=203,format={}".format(*colour.split(), pixel_format)
    )
    tags = "-color_primaries {} -color_trc {} -colorspace {} -color_range {}".format(
        *(colour.split() if is_tagged else ["unknown"] * 4)
    )
    run_program(
        "ffmpeg", "-f", "lavfi", "-i", source, *tags.split(), "-c:v", "ffv1", tmp_path / "input.mkv"
    )
    video = publish_and_fetch(publisher, tmp_path / "input.mkv")
    assert video.corner_colors[0] == pytest.approx((0x40, 0xA0, 0x60), abs=6)


def encode_pq(light: float) -> float:
    power = math.pow(light, 0.1593017578125)
    return math.pow((0.8359375 + 18.8515625 * power) / (1 + 18.6875 * power), 78.84375)


@pytest.mark.parametrize("nits", [(20, 60, 15), (70, 15, 40), (15, 20, 90)])
def test_both_bt2020_matrices_give_one_colour(
    publisher: Node, tmp_path: Path, nits: tuple[int, int, int]
) -> None:
    """The samples follow the equations of ITU-T H.273, which ffmpeg lacks for this case."""
    weights = (0.2627, 0.678, 0.0593)
    red, green, blue = (encode_pq(value / 10000) for value in nits)
    colours = []
    for matrix in ("bt2020nc", "bt2020c"):
        luma = weights[0] * red + weights[1] * green + weights[2] * blue
        if matrix == "bt2020c":
            luma = encode_pq(sum(weight * value for weight, value in zip(weights, nits)) / 10000)
        samples = [64 + 876 * luma]
        for signal, weight in ((blue, weights[2]), (red, weights[0])):
            limit = 1 - weight
            if matrix == "bt2020c":
                limit = encode_pq(1 - weight) if signal <= luma else 1 - encode_pq(weight)
            samples.append(512 + 448 * (signal - luma) / limit)
        source = "color=s=320x180:r=30:d=0.1,format=yuv420p10le,lutyuv={}:{}:{}".format(
            *(round(sample) for sample in samples)
        )
        tags = f"-color_primaries bt2020 -color_trc smpte2084 -colorspace {matrix}"
        path = tmp_path / f"{matrix}.mkv"
        run_program("ffmpeg", "-f", "lavfi", "-i", source, *tags.split(), "-c:v", "ffv1", path)
        colours.append(publish_and_fetch(publisher, path).corner_colors[0])
    assert colours[1] == pytest.approx(colours[0], abs=4)


@pytest.mark.parametrize(
    ("first_options", "second_options"),
    [
        ("-an", "-output_ts_offset 8"),
        ("-vn -streamid 0:257", "-output_ts_offset 8"),
        ("", "-output_ts_offset 8 -mpegts_start_pid 512"),
        ("", "-mpegts_start_pid 512 -mpegts_service_id 7"),
    ],
)
def test_tracks_that_appear_or_change_their_pid(
    publisher: Node, tmp_path: Path, first_options: str, second_options: str
) -> None:
    first = create_pattern(tmp_path / "1.ts", first_options, duration=8, marker_time=9)
    second = create_pattern(tmp_path / "2.ts", f"-tables_version 1 -c:a mp2 {second_options}")
    first.write_bytes(first.read_bytes() + second.read_bytes())
    video = publish_and_fetch(publisher, first)
    assert video.frame_count == pytest.approx(312, abs=2)
    assert video.find_marker_times() == pytest.approx((9, 9), abs=0.05)
    assert all(max(video.samples[i : i + 480]) > 2000 for i in range(440_000, 495_000, 480))


@pytest.mark.parametrize("size", ["64x64", "1280x720"])
def test_noise_after_a_still(publisher: Node, tmp_path: Path, size: str) -> None:
    width, height = map(int, size.split("x"))
    generator, byte_count = random.Random(1), width * height * 3 // 2
    frames = [bytes(byte_count)] * 10 + [generator.randbytes(byte_count) for _ in range(50)]
    header = f"YUV4MPEG2 W{width} H{height} F30:1 C420\n".encode()
    (tmp_path / "noise.y4m").write_bytes(b"FRAME\n".join([header, *frames]))
    assert publish_and_fetch(publisher, tmp_path / "noise.y4m").frame_count == 60


@pytest.mark.parametrize(
    ("extension", "expected_codecs"),
    [("mp4", ["h264", "aac"]), ("mkv", ["h264", "opus"]), ("webm", ["vp9", "opus"])],
)
def test_default_output_is_reencoded(
    publisher: Node, tmp_path: Path, extension: str, expected_codecs: list[str]
) -> None:
    publisher.run_command("publish", NAME, create_pattern(tmp_path / "input.mp4"))
    publisher.run_command("get", NAME, "-o", tmp_path / f"output.{extension}")
    video = DecodedVideo(tmp_path / f"output.{extension}")
    assert video.codecs == expected_codecs
    # AAC pads its last frame of 1,024 samples.
    assert len(video.samples) - 115_200 in range(1024)
    del video.samples[115_200:]
    check_pattern(video)


def test_video_without_audio_gets_silence(publisher: Node, tmp_path: Path) -> None:
    video = publish_and_fetch(publisher, create_pattern(tmp_path / "mute.h264", "-an"))
    assert (video.frame_count, len(video.samples)) == (72, 2.4 * 48000)
    assert not any(video.samples)


def test_a_dropped_track_gets_a_notice(publisher: Node, tmp_path: Path) -> None:
    for track_count in (1, 2):
        path = create_pattern(tmp_path / f"{track_count}.mp4", "-map 0" + " -map 1" * track_count)
        notices = publisher.run_command("publish", NAME, path, "--loop", "--duration", 4).stderr
        assert notices.count("several audio tracks; only track 1 is") == track_count - 1


def test_single_frame(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "frame.mp4", duration=0.03)
    assert publish_and_fetch(publisher, path).frame_count == 1


@pytest.mark.parametrize(
    ("sample", "expected_frame_count"),
    [("movie1/VID_20191220_170832.mp4", 46), ("movie2/movie-hello.mp4", 249)],
)
def test_real_footage_resembles_its_source(
    publisher: Node, tmp_path: Path, sample: str, expected_frame_count: int
) -> None:
    publisher.run_command("publish", NAME, SAMPLES / sample)
    video = fetch_video(publisher, tmp_path)
    assert (video.size, video.frame_count) == ((1280, 720), expected_frame_count)
    inputs = ["-i", SAMPLES / sample, "-i", tmp_path / "output.mp4"]
    comparison = "[0]setpts=PTS-STARTPTS,fps=30,scale=1280:720[source];[source][1]psnr"
    log = run_program("ffmpeg", *inputs, "-lavfi", comparison, "-f", "null", "-").stderr
    assert float(log.split("average:")[1].split()[0]) > 40


def test_spaces_and_accents(publisher: Node, tmp_path: Path) -> None:
    name, title = "/hartwell/replay/Café finale", "L'été <à> Zürich"
    path = create_pattern(tmp_path / "Café 21:30 (100%d).MP4")
    assert publisher.run_json("publish", name, path, "--title", title)["stream"]["title"] == title
    check_pattern(fetch_video(publisher, tmp_path, name))


def test_standard_input(publisher: Node, tmp_path: Path) -> None:
    command = publisher.start_command("publish", NAME, "-", stdin=subprocess.PIPE)
    command.communicate(create_pattern(tmp_path / "piped.mkv").read_bytes(), timeout=120)
    assert command.returncode == 0
    check_pattern(fetch_video(publisher, tmp_path))


def test_looping_keeps_sound_and_picture_in_step(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "loop.mp4", size="64x36")
    publisher.run_command("publish", NAME, path, "--loop", "--duration", "24")
    video = fetch_video(publisher, tmp_path)
    assert video.frame_count == 720
    assert video.find_marker_times(22) == pytest.approx((22.6, 22.6), abs=0.005)


def check_refusal(node: Node, path: Path, expected_cause: str) -> None:
    name = "/hartwell/replay/refused"
    assert expected_cause in node.run_command("publish", name, path, expected_status=2).stderr
    assert node.run_json("ls", name)["streams"] == []


@pytest.mark.parametrize(
    ("extension", "options"),
    [
        ("mp4", ""),
        ("mp4", "-movflags faststart"),
        ("mp4", "-movflags frag_keyframe+empty_moov"),
        ("mkv", ""),
        ("flv", ""),
        ("avi", ""),
        ("ts", ""),
    ],
)
def test_incomplete_file(publisher: Node, tmp_path: Path, extension: str, options: str) -> None:
    path = tmp_path / f"input.{extension}"
    run_program("ffmpeg", "-i", SAMPLE_VIDEO, "-c", "copy", *options.split(), path)
    path.write_bytes(path.read_bytes()[:3_000_000])
    check_refusal(publisher, path, "truncated")


def test_an_unsupported_codec_is_named(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "input.avi")
    path.write_bytes(path.read_bytes().replace(b"FMP4", b"QQ17"))
    check_refusal(publisher, path, "codec 'QQ17'")

    body = b"\x93hvc1" + bytes(40)
    tag = b"\x09" + len(body).to_bytes(3, "big") + bytes(7) + body
    path = tmp_path / "input.flv"
    path.write_bytes(b"FLV\1\1\0\0\0\x09" + bytes(4) + (tag + len(tag).to_bytes(4, "big")) * 9)
    check_refusal(publisher, path, "codec HEVC")


def test_damaged_sound(publisher: Node) -> None:
    check_refusal(publisher, SAMPLES / "movie2/movie-hello.ogg", "is damaged")


def test_files_that_are_not_video(publisher: Node, tmp_path: Path) -> None:
    (tmp_path / "empty.mp4").touch()
    (tmp_path / "notes.txt").write_text("Running order\n" * 100)
    shutil.copy(tmp_path / "notes.txt", tmp_path / "notes.mp4")
    check_refusal(publisher, tmp_path / "absent.mp4", "No such file")
    check_refusal(publisher, tmp_path, "is a directory")
    check_refusal(publisher, tmp_path / "empty.mp4", "is empty")
    check_refusal(publisher, tmp_path / "notes.txt", "is text")
    check_refusal(publisher, tmp_path / "notes.mp4", "is not a video file")
    check_refusal(publisher, SAMPLES / "audio1/debian.mp3", "has no video track")
    check_refusal(publisher, SAMPLES / "pic1/debian.png", "is a still image")

"""Orientation, fields and channel layouts are honoured wherever the input states them."""

import struct
from array import array
from pathlib import Path

import pytest

from mesh import Node
from programs import run_program
from round_trip import NAME, check_pattern, publish_and_fetch
from video import create_pattern, decode_track

# A tone on the left, in first-order ambisonics: W and Y are equal.
AMBISONIC_LEFT = "pan=4.0|c0=c0|c1=c0"
# Whole frames, which only the flags of the profile and a timing message declare as interlaced.
HEVC_INTERLACED_FRAMES = (
    "-vf interlace=lowpass=0,setfield=prog -pix_fmt yuv420p -c:v libx265 "
    "-x265-params interlace=tff:field=1:log-level=0"
)


def measure_channel_powers(path: Path, audio_filter: str = "anull") -> list[float]:
    """Returns the mean squares of the left channel, the right one and their mean."""
    values = array("f", decode_track(path, f"-af {audio_filter} -f f32le"))
    left, right = values[::2], values[1::2]
    mono = array("f", ((first + second) / 2 for first, second in zip(left, right)))
    return [sum(value**2 for value in track) / len(track) for track in (left, right, mono)]


@pytest.mark.parametrize(
    ("stored_as", "message"),
    [("transpose=clock", "rotate=90"), ("hflip", "flip=horizontal"), ("vflip", "flip=vertical")],
)
def test_orientation_in_the_bitstream(
    publisher: Node, tmp_path: Path, stored_as: str, message: str
) -> None:
    options = f"-vf {stored_as} -g 30 -bsf:v h264_metadata=display_orientation=insert:{message}"
    video = publish_and_fetch(publisher, create_pattern(tmp_path / "input.mp4", options))
    check_pattern(video)
    assert video.corner_colors[-1] == pytest.approx(video.corner_colors[0], abs=8)


def test_orientation_in_a_tag(publisher: Node, tmp_path: Path) -> None:
    path = create_pattern(tmp_path / "input.mkv", "-vf transpose=cclock -metadata:s:v ROTATE=90")
    check_pattern(publish_and_fetch(publisher, path))


@pytest.mark.parametrize(
    ("stored_as", "yaw", "roll"), [("transpose=clock", 0, 90), ("transpose=clock,hflip", 180, 90)]
)
def test_orientation_in_a_matroska_pose(
    publisher: Node, tmp_path: Path, stored_as: str, yaw: float, roll: float
) -> None:
    colour_options = "-colorspace smpte170m -color_primaries bt709 -color_trc bt709 -color_range tv"
    options = f"-vf {stored_as} {colour_options} -chroma_sample_location left -write_crc32 0"
    contents = bytearray(create_pattern(tmp_path / "input.mkv", options).read_bytes())
    # ffmpeg cannot write a Projection element, so one replaces Colour, padded with a Void element.
    offset = contents.index(b"\x55\xb0")
    size = contents[offset + 2] & 0x7F
    pose = struct.pack(">HBfHBf", 0x7673, 0x84, yaw, 0x7675, 0x84, roll)
    padding = bytes([0xEC, 0x80 + size - len(pose) - 2])
    element = b"\x76\x70" + bytes([0x80 + size]) + (pose + padding).ljust(size, b"\0")
    contents[offset : offset + len(element)] = element
    (tmp_path / "input.mkv").write_bytes(contents)
    check_pattern(publish_and_fetch(publisher, tmp_path / "input.mkv"))


@pytest.mark.parametrize(
    ("file_name", "options"),
    [
        ("frames.mp4", "-vf interlace=lowpass=0 -flags +ildct+ilme"),
        ("container-flag.mkv", "-vf interlace=lowpass=0,setfield=prog -crf 5 -field_order tt"),
        (
            "field-sequence.mp4",
            "-vf interlace=lowpass=0,separatefields -pix_fmt yuv420p -c:v libx265 "
            "-x265-params interlace=tff:log-level=0",
        ),
        ("source-flag.mp4", HEVC_INTERLACED_FRAMES),
        ("source-flag.ts", HEVC_INTERLACED_FRAMES),
    ],
)
def test_interlaced_video_has_its_shape_and_no_combing(
    publisher: Node, tmp_path: Path, file_name: str, options: str
) -> None:
    # The marker falls between the two fields of one frame.
    path = create_pattern(tmp_path / file_name, options, rate=50, marker_time=0.97)
    video = publish_and_fetch(publisher, path)
    assert (video.size, video.frame_count) == ((320, 180), 72)
    rows = decode_track(tmp_path / "output.mp4", "-vf format=gray,crop=1:2:300:150 -f rawvideo")
    assert max(abs(rows[index] - rows[index + 1]) for index in range(0, len(rows), 2)) < 10


def create_ambisonic_opus(directory: Path) -> Path:
    options = "-c:a libopus -mapping_family 255 -write_crc32 0"
    path = create_pattern(directory / "input.mkv", options, audio_filter=AMBISONIC_LEFT)
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"OpusHead") + 18] = 2  # The channel mapping family.
    path.write_bytes(contents)
    return path


def create_ambisonic_aac(directory: Path) -> Path:
    path = create_pattern(directory / "input.mp4", audio_filter=AMBISONIC_LEFT)
    contents = bytearray(path.read_bytes())
    # Version, type, order, ACN and SN3D, the channel count, and the channel map.
    box = struct.pack(">I4sBBIBBI4I", 36, b"SA3D", 0, 0, 1, 0, 0, 4, 0, 1, 2, 3)
    offset = contents.rindex(b"esds") - 4
    offset += int.from_bytes(contents[offset : offset + 4])
    for parent in (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"mp4a"):
        size_offset = contents.rindex(parent, 0, offset) - 4
        [size] = struct.unpack_from(">I", contents, size_offset)
        struct.pack_into(">I", contents, size_offset, size + len(box))
    path.write_bytes(contents[:offset] + box + contents[offset:])
    return path


@pytest.mark.parametrize("codec", ["opus", "aac"])
def test_ambisonic_sound_keeps_its_direction(publisher: Node, tmp_path: Path, codec: str) -> None:
    create_input = create_ambisonic_opus if codec == "opus" else create_ambisonic_aac
    publish_and_fetch(publisher, create_input(tmp_path))
    left_power, right_power, _ = measure_channel_powers(tmp_path / "output.mp4")
    # A sine of amplitude 0.5 sounds for 1.4 of 2.4 s.
    assert left_power == pytest.approx(0.125 * 1.4 / 2.4, rel=0.15)
    assert right_power < left_power / 100


@pytest.mark.parametrize("audio_options", ["-c:a flac", "-c:a libopus -b:a 40k"])
def test_no_band_of_uncorrelated_sound_cancels_in_mono(
    publisher: Node, tmp_path: Path, audio_options: str
) -> None:
    noise = "anoisesrc=d=2:a=0.3:seed=1[a];anoisesrc=d=2:a=0.3:seed=2[b];[a][b]join"
    inputs = ["-f", "lavfi", "-i", "color=s=64x64:d=2", "-f", "lavfi", "-i", noise]
    run_program("ffmpeg", *inputs, *audio_options.split(), tmp_path / "input.mkv")
    publish_and_fetch(publisher, tmp_path / "input.mkv")
    # Above 8 kHz the channels share one signal, so an inversion anywhere lowers the ratio from 1.
    high_pass = ",".join(4 * ["highpass=8000"])
    left_power, _, mono_power = measure_channel_powers(tmp_path / "output.mp4", high_pass)
    assert mono_power > 0.9 * left_power


def test_a_second_subtitle_track_gets_one_notice(publisher: Node, tmp_path: Path) -> None:
    (tmp_path / "text.srt").write_text("1\n00:00:00,100 --> 00:00:00,400\nHello\n")
    maps = "-map 0 -map 1 -map 2 -map 2"
    options = f"-i {tmp_path / 'text.srt'} {maps} -c:s mov_text -timecode 01:00:00:00"
    path = create_pattern(tmp_path / "input.mp4", options, duration=0.5)
    notices = publisher.run_command("publish", NAME, path, "--loop", "--duration", 2).stderr
    assert notices.count("is not published") == 1
    assert "it has further subtitles or subtitles as pictures (mov_text)" in notices

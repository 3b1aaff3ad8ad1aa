"""`publish` takes the main sound of the programme whose picture it publishes."""

from itertools import pairwise
from pathlib import Path

import pytest

from mesh import Node
from programs import run_program
from round_trip import publish_and_fetch

MAIN_TONE_HZ = 440
TRANSPORT_PACKET_SIZE = 188
FIRST_PID = 256


def create_input(path: Path, layout: str, delay_s: int = 0) -> Path:
    """Input 0 is another tone, input 1 the picture and input 2 its tone, after `delay_s`."""
    sources = (
        f"-f lavfi -i sine=1000:d={delay_s + 4}"
        f" -itsoffset {delay_s} -f lavfi -i testsrc2=s=64x64:r=30:d=4"
        f" -itsoffset {delay_s} -f lavfi -i sine={MAIN_TONE_HZ}:d=4"
    )
    codecs = "-vsync passthrough -c:v libx264 -c:a aac"
    run_program("ffmpeg", *sources.split(), *layout.split(), *codecs.split(), path)
    return path


def measure_frequency(publisher: Node, path: Path) -> int:
    """Returns the frequency of the published sound in its last second but one."""
    samples = publish_and_fetch(publisher, path).samples[-96000:-48000]
    return sum(earlier < -100 <= later for earlier, later in pairwise(samples))


@pytest.mark.parametrize("delay_s", [0, 8])
def test_a_radio_programme_is_not_heard(publisher: Node, tmp_path: Path, delay_s: int) -> None:
    layout = "-map 0 -map 1 -map 2 -program st=0 -program st=1:st=2"
    path = create_input(tmp_path / "input.ts", layout, delay_s)
    assert measure_frequency(publisher, path) == pytest.approx(MAIN_TONE_HZ, abs=5)


def test_a_silent_programme_stays_silent(publisher: Node, tmp_path: Path) -> None:
    path = create_input(tmp_path / "input.ts", "-map 0 -map 1 -program st=0 -program st=1")
    assert measure_frequency(publisher, path) == 0


def test_a_programme_without_pictures_is_not_heard(publisher: Node, tmp_path: Path) -> None:
    layout = "-map 1 -map 0 -map 1 -map 2 -program st=0:st=1 -program st=2:st=3"
    path = create_input(tmp_path / "input.ts", layout)
    contents = path.read_bytes()
    packets = [
        contents[offset : offset + TRANSPORT_PACKET_SIZE]
        for offset in range(0, len(contents), TRANSPORT_PACKET_SIZE)
    ]
    path.write_bytes(
        b"".join(packet for packet in packets if (packet[1] & 31) << 8 | packet[2] != FIRST_PID)
    )
    assert measure_frequency(publisher, path) == pytest.approx(MAIN_TONE_HZ, abs=5)


@pytest.mark.parametrize(
    ("file_name", "disposition"), [("input.ts", "visual_impaired"), ("input.mkv", "comment")]
)
def test_a_secondary_track_does_not_win_by_being_first(
    publisher: Node, tmp_path: Path, file_name: str, disposition: str
) -> None:
    layout = (
        "-map 1 -map 0 -map 2 -metadata:s:a language=eng"
        f" -disposition:a:0 {disposition} -disposition:a:1 0"
    )
    path = create_input(tmp_path / file_name, layout)
    assert measure_frequency(publisher, path) == pytest.approx(MAIN_TONE_HZ, abs=5)

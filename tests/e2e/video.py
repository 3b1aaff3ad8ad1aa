"""Generates a test pattern with stock ffmpeg, and measures what a video file decodes to."""

import json
import shlex
import subprocess
from array import array
from pathlib import Path

from programs import run_program

CORNER_COLOR = (200, 60, 40)
BACKGROUND_LEVEL = 96
GRID_SIZE = 8


def get_pattern_arguments(
    size: str = "320x180",
    rate: float = 30,
    duration: float = 2.4,
    marker_time: float = 1.0,
    audio_filter: str = "anull",
) -> list[str]:
    """Returns ffmpeg and its inputs: a grey picture with CORNER_COLOR in its top left quarter.

    From `marker_time` on, the rest of the picture is white and a tone sounds.
    """
    picture = (
        f"color=0x606060:{size}:{rate}:{duration},format=yuv444p,"
        f"drawbox=c=white:t=fill:enable='gte(t,{marker_time})',"
        f"drawbox=w=iw/2:h=ih/2:t=fill:c=0x{bytes(CORNER_COLOR).hex()}"
    )
    tone = f"aevalsrc='gte(t,{marker_time})*sin(2*PI*440*t)/2':d={duration},{audio_filter}"
    return ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", tone]


def create_pattern(path: Path, output_options: str = "", **pattern: object) -> Path:
    arguments = get_pattern_arguments(**pattern)  # type: ignore[arg-type]
    run_program(*arguments, *shlex.split(output_options), path)
    return path


def decode_track(path: Path, output_options: str) -> bytes:
    command = ["ffmpeg", "-v", "error", "-i", str(path), *output_options.split(), "-"]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=True)
    assert not result.stderr, result.stderr
    return result.stdout


class DecodedVideo:
    """The colours of two opposite corners of each frame, and the sound at 48 kHz."""

    def __init__(self, path: Path) -> None:
        probe = run_program("ffprobe", "-show_streams", "-show_format", "-of", "json", path)
        report = json.loads(probe.stdout)
        self.size = (report["streams"][0]["width"], report["streams"][0]["height"])
        self.codecs = [stream["codec_name"] for stream in report["streams"]]
        self.duration = float(report["format"]["duration"])
        scale = f"scale={GRID_SIZE}:{GRID_SIZE}:flags=area+accurate_rnd+full_chroma_int"
        pixels = decode_track(path, f"-vsync passthrough -vf {scale} -pix_fmt rgb24 -f rawvideo")
        frame_bytes = GRID_SIZE * GRID_SIZE * 3
        frames = [pixels[i : i + frame_bytes] for i in range(0, len(pixels), frame_bytes)]
        self.frame_count = len(frames)
        self.corner_colors = [tuple(frame[:3]) for frame in frames]
        self.background_levels = [frame[-2] for frame in frames]
        self.samples = array("h", decode_track(path, "-ac 1 -f s16le"))

    def find_marker_times(self, start_time: float = 0) -> tuple[float, float]:
        """Returns the first times from `start_time` on with a white picture, and with the tone."""
        frames = range(round(start_time * 30), self.frame_count)
        samples = range(round(start_time * 48000), len(self.samples))
        return (
            next(index for index in frames if self.background_levels[index] > 180) / 30,
            next(index for index in samples if self.samples[index] > 2000) / 48000,
        )


def create_noise(path: Path) -> Path:
    """Creates 10 s of video that is hard to compress, so its layers reach their nominal rates."""
    picture = "testsrc2=640x360:30:10,noise=alls=20:allf=t"
    sources = ("-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", "sine=d=10")
    run_program("ffmpeg", "-v", "error", *sources, "-preset", "ultrafast", path)
    return path

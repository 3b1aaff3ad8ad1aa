"""Publishes the test pattern of video.py, fetches it again and checks it."""

from pathlib import Path

import pytest

from mesh import Node
from video import BACKGROUND_LEVEL, CORNER_COLOR, DecodedVideo

NAME = "/hartwell/replay/clip"


def fetch_video(node: Node, directory: Path, name: str = NAME) -> DecodedVideo:
    node.run_command("get", name, "-o", directory / "output.mp4", "--force", "--copy")
    return DecodedVideo(directory / "output.mp4")


def publish_and_fetch(node: Node, path: Path) -> DecodedVideo:
    node.run_command("publish", NAME, path)
    return fetch_video(node, path.parent)


def check_pattern(video: DecodedVideo, expected_size: tuple[int, int] = (320, 180)) -> None:
    assert video.size == expected_size
    assert video.frame_count == 72
    assert video.duration == pytest.approx(2.4)
    assert len(video.samples) == 2.4 * 48000
    assert video.corner_colors[0] == pytest.approx(CORNER_COLOR, abs=16)
    assert video.background_levels[0] == pytest.approx(BACKGROUND_LEVEL, abs=5)
    picture_time, sound_time = video.find_marker_times()
    assert picture_time == 1.0
    assert sound_time == pytest.approx(1.0, abs=0.025)

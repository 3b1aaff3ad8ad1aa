#!/usr/bin/python3 -B
"""PUB4: a Matroska file cut to half its size is published with exit 0 if one subtitle lasts to
its end.
With --control, the subtitle lasts 2 s instead of 12 s.
"""
from pathlib import Path
import os

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, run_ffmpeg

DURATION_S = 12


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        end_s = 2 if is_control else DURATION_S
        Path("caption.srt").write_text(f"1\n00:00:00,000 --> 00:00:{end_s:02},000\nMain stage\n")
        run_ffmpeg(
            "-i",
            create_numbered_video("input.mp4", DURATION_S),
            "-i",
            "caption.srt",
            "-c",
            "copy",
            "clip.mkv",
        )
        os.truncate("clip.mkv", os.path.getsize("clip.mkv") // 2)
        if site.run_cli("camera", "publish", "/h/clip", "clip.mkv").returncode != 0:
            return []
        observed = site.export_frame_numbers("p1", "/h/clip")
        return [
            f"expected exit 2; frames {format_ranges(observed)} of"
            f" 0-{DURATION_S * FRAME_RATE - 1} were published"
        ]


run_case(detect_fault)

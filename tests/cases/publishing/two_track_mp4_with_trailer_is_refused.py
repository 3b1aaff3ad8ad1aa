#!/usr/bin/python3 -B
"""`publish` refuses an intact, unfragmented MP4 file with two video tracks and a 20 kB trailer.

--control has one video track and the same trailer. AREA: publishing.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        video_maps = ["-map", "0:v"] * (1 if is_control else 2)
        run_ffmpeg(
            "-i",
            create_numbered_video("a.mp4", 4),
            *video_maps,
            "-map",
            "0:a",
            "-c",
            "copy",
            "b.mp4",
        )
        with open("b.mp4", "ab") as file:
            file.write(b"vendor telemetry 000" * 1000)
        status = site.run_cli("camera", "publish", "/h/clip", "b.mp4").returncode
        return [f"the intact file gives exit {status}"] if status != 0 else []


run_case(detect_fault)

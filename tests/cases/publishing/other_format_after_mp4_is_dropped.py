#!/usr/bin/python3 -B
"""`publish` exits with 0 and drops a recording that follows an MP4 file but is not its next box.

--control appends a tag and zeros, which are no recording.
"""
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        first, *others = (
            Path(create_numbered_video(f"a.{extension}", 1)).read_bytes()
            for extension in ("mp4", "ts", "mkv", "flv")
        )
        trailers = (
            [b"TAG" + bytes(125), bytes(20_000)] if is_control else [*others, bytes(300) + first]
        )
        faults = []
        for index, trailer in enumerate(trailers):
            Path("input.mp4").write_bytes(first + trailer)
            publish = site.run_cli("camera", "publish", f"/h/clip{index}", "input.mp4")
            if publish.returncode != (0 if is_control else 2):
                faults.append(f"trailer {index} gives status {publish.returncode}")
        return faults


run_case(detect_fault)

#!/usr/bin/python3 -B
"""`publish` exits with 0 and drops the second of two concatenated files, or a partial Y4M frame.

--control publishes the intact files, which must get no notice of damage.
"""
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

CODEC_OPTIONS = {
    "mp4": (),
    "mov": ("-movflags", "faststart"),
    "avi": (),
    "mkv": (),
    "wmv": ("-c:v", "wmv2", "-c:a", "wmav2"),
    "mxf": ("-c:v", "mpeg2video", "-c:a", "pcm_s16le"),
    "y4m": ("-c:v", "wrapped_avframe", "-an"),
}


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for extension, options in CODEC_OPTIONS.items():
            first, second = (
                Path(
                    create_numbered_video(f"{number}.{extension}", 1, number, options)
                ).read_bytes()
                for number in (0, 1000)
            )
            content = first[:-100] if extension == "y4m" else first + second
            path = f"input.{extension}"
            Path(path).write_bytes(first if is_control else content)
            publish = site.run_cli("camera", "publish", f"/h/{extension}", path)
            if is_control:
                if publish.returncode != 0 or "damaged" in publish.errors:
                    faults.append(f"the intact {path} is refused or reported as damaged")
            elif publish.returncode != 2 and 1029 not in site.export_frame_numbers(
                "p1", f"/h/{extension}"
            ):
                faults.append(f"{path} is published in part")
        return faults


run_case(detect_fault)

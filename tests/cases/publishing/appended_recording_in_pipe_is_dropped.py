#!/usr/bin/python3 -B
"""`publish` exits with 0 and drops the second of two files that are concatenated in a pipe.

--control pipes the first file alone, which must be published whole.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

CODEC_OPTIONS = {
    "mp4": ("-movflags", "faststart"),
    "fragmented.mp4": ("-movflags", "frag_keyframe+empty_moov"),
    "avi": (),
    "flv": (),
    "mkv": (),
    "ogg": ("-c:v", "libtheora", "-c:a", "libvorbis"),
    "wmv": ("-c:v", "wmv2", "-c:a", "wmav2"),
    "mxf": ("-c:v", "mpeg2video", "-c:a", "pcm_s16le"),
}


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for extension, options in CODEC_OPTIONS.items():
            paths = [
                create_numbered_video(f"{first}.{extension}", 1, first, options)
                for first in (0, 1000)
            ]
            content = b"".join(Path(path).read_bytes() for path in paths[: 1 if is_control else 2])
            Path("input").write_bytes(content)
            source = site.spawn_process(["cat", "input"], stdout=subprocess.PIPE)
            name = f"/h/{extension}"
            publish = site.run_cli("camera", "publish", name, "-", stdin=source.stdout)
            if publish.returncode == 2 and not is_control:
                continue
            last_frame_number = 29 if is_control else 1029
            if publish.returncode != 0:
                faults.append(f"{extension}: publish exits with {publish.returncode}")
            elif last_frame_number not in site.export_frame_numbers("p1", name):
                faults.append(f"{extension}: the pipe is published in part")
        return faults


run_case(detect_fault)

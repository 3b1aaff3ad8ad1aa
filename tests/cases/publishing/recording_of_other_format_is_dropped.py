#!/usr/bin/python3 -B
"""`publish` exits with 0 and drops an appended recording whose format differs from the first one's.

--control publishes each first file alone, which must not be refused.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

CODEC_OPTIONS = {
    "avi": (),
    "flv": (),
    "h264": ("-an",),
    "mkv": (),
    "mp4": (),
    "mpg": ("-c:v", "mpeg2video", "-c:a", "mp2"),
    "nut": (),
    "ogv": ("-c:v", "libtheora", "-c:a", "libvorbis"),
}
# Each format is the first once, and the second once.
FORMAT_PAIRS = {
    "avi": "ogv",
    "flv": "nut",
    "h264": "flv",
    "mkv": "h264",
    "mp4": "mpg",
    "mpg": "mp4",
    "nut": "mkv",
    "ogv": "avi",
}
# Their demuxers read on through any data.
RESYNCHRONIZING_FORMATS = ("h264", "mpg", "nut")


def create_content(extension, first_frame_number):
    path = f"{first_frame_number}.{extension}"
    create_numbered_video(path, 1, first_frame_number, CODEC_OPTIONS[extension])
    return Path(path).read_bytes()


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for first, second in FORMAT_PAIRS.items():
            trailer = b"" if is_control else create_content(second, 1000)
            Path(f"input.{first}").write_bytes(create_content(first, 0) + trailer)
            publish = site.run_cli("camera", "publish", f"/h/{first}", f"input.{first}")
            if publish.returncode != (0 if is_control else 2):
                faults.append(f"{first} and {second} give status {publish.returncode}")
            if first not in RESYNCHRONIZING_FORMATS:
                continue
            source = site.spawn_process(["cat", f"input.{first}"], stdout=subprocess.PIPE)
            name = f"/h/piped/{first}"
            publish = site.run_cli("camera", "publish", name, "-", stdin=source.stdout)
            if publish.returncode != (0 if is_control else 2):
                faults.append(f"piped {first} and {second} give status {publish.returncode}")
        return faults


run_case(detect_fault)

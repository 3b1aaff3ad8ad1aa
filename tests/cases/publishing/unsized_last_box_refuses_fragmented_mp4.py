#!/usr/bin/python3 -B
"""A fragmented MP4 file whose last box has size 0 (to the end of the file) is refused.

AREA: publishing. --control gives the box its size.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        flags = ("-movflags", "frag_keyframe+empty_moov+skip_trailer")
        with open(create_numbered_video("clip.mp4", 4, options=flags), "ab") as file:
            file.write((65544 if is_control else 0).to_bytes(4, "big") + b"free" + bytes(65536))
        status = site.run_cli("camera", "publish", "/h/clip", "clip.mp4").returncode
        return [f"publish exits with {status}"] if status else []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""The picture of one MPEG-TS programme is published with the sound of another.

The first programme is silent. --control publishes the same tracks with the sound in both.
"""
import array

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = create_numbered_video("source.mp4", 4)
        first_program = "st=0:st=2" if is_control else "st=0"
        tracks = f"-map 0:v -map 0:v -map 0:a -c copy -program {first_program} -program st=1:st=2"
        run_ffmpeg("-i", path, *tracks.split(), "clip.ts")
        site.run_checked("camera", "publish", "/h/clip", "clip.ts")
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        samples = array.array("h", run_ffmpeg("-i", "clip.mkv", "-ac", 1, "-f", "s16le", "-"))
        has_sound = max(samples) > 1000
        return [] if has_sound == is_control else [f"has_sound is {has_sound}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A DASH playlist that lacks an audio segment is published with 2 s of silence and no notice.

--control deletes no file. AREA: publishing.
"""
import array
import os

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video(os.path.abspath("clip.mpd"), 6, options=["-seg_duration", 2])
        if not is_control:
            os.remove("chunk-stream1-00002.m4s")
        publish = site.run_cli("camera", "publish", "/h/clip", os.path.abspath("clip.mpd"))
        if publish.returncode != 0 or list_notices(publish):
            return []
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        samples = run_ffmpeg("-i", "clip.mkv", "-ss", 2.5, "-t", 1, "-f", "s16le", "-")
        peak = max(array.array("h", samples))
        return [f"exit 0 with no notice, and peak={peak} at 2.5-3.5 s"] if peak < 100 else []


run_case(detect_fault)

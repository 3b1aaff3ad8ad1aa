#!/usr/bin/python3 -B
"""Raw H.264 that is truncated between two frames is published as far as it goes, with status 0.

Its bytes equal those of a shorter recording. --control truncates MP4, which has an index.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = "clip.mp4" if is_control else "clip.h264"
        options = ("-movflags", "faststart") if is_control else ()
        create_numbered_video(path, 2, options=options, has_audio=False)
        probe = ["ffprobe", "-v", "error", "-show_entries", "packet=pos", "-of", "csv=p=0", path]
        offsets = subprocess.check_output(probe, text=True).split()
        Path(path).write_bytes(Path(path).read_bytes()[: int(offsets[30])])
        publish = site.run_cli("camera", "publish", "/h/clip", path)
        return [] if publish.returncode == 2 else ["30 of 60 frames are published"]


run_case(detect_fault)

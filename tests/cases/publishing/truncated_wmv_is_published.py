#!/usr/bin/python3 -B
"""PUB4: `publish` refuses a WMV file whose second half is missing.

libavformat reports no duration for an ASF file that is much shorter than its header declares.
Control: the file is whole, and is published.
"""
import os

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video("source.mp4", 6, has_audio=False)
        run_ffmpeg("-i", "source.mp4", "-q:v", 2, "input.wmv")
        size = os.path.getsize("input.wmv")
        faults = []
        # The cuts are at several offsets within ffmpeg's ASF packets of 3,200 bytes.
        for kept_size in [size] if is_control else range(size // 2, size // 2 - 3200, -400):
            os.truncate("input.wmv", kept_size)
            publish = site.run_cli("camera", "publish", "/h/clip", "input.wmv", "--preset", "light")
            if publish.returncode != (0 if is_control else 2):
                faults.append(f"{kept_size} of {size} bytes: exit {publish.returncode}")
        return faults


run_case(detect_fault)

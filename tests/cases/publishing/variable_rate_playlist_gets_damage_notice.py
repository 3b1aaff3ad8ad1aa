#!/usr/bin/python3 -B
"""An intact playlist from `ffmpeg -f segment` is reported as damaged if its frame intervals vary.

Every fifth frame of 30 fps is left out. --control keeps all frames. AREA: publishing.
"""
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = [] if is_control else ["-vf", r"select=mod(n+1\,5)", "-vsync", "vfr", "-g", 24]
        options += ["-f", "segment", "-segment_time", 2, "-segment_list", "clip.m3u8"]
        create_numbered_video("s%d.ts", 6, options=options)
        return list_notices(site.run_cli("camera", "publish", "/h/clip", "clip.m3u8"))


run_case(detect_fault)

#!/usr/bin/python3 -B
"""An intact playlist from `ffmpeg -f segment` is reported as damaged if its frame intervals vary.

Every fifth frame of 30 fps is left out. --control keeps all frames. AREA: publishing.
"""
from media_site import Site, create_video, list_notices, run_case


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        options = [] if is_control else ["-vf", r"select=mod(n+1\,5)", "-vsync", "vfr", "-g", 24]
        options += ["-f", "segment", "-segment_time", 2, "-segment_list", "clip.m3u8"]
        create_video("s%d.ts", 6, options=options)
        return list_notices(site.run_cli("camera", "publish", "/h/clip", "clip.m3u8"))


run_case(check_behaviour)

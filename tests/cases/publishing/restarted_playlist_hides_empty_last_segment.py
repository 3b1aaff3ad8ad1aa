#!/usr/bin/python3 -B
"""A playlist whose timestamps restart is published with no notice of its empty last segments.

The parts have 12 s and 6 s, and the last 2 segment files have 0 bytes, as after a power loss.
--control lets the timestamps continue. AREA: publishing.
"""
import os

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = ["-hls_time", 2, "-hls_list_size", 0]
        create_numbered_video("clip.m3u8", 12, options=options)
        options += ["-hls_flags", "append_list", "-output_ts_offset", 12.1 if is_control else 0]
        create_numbered_video("clip.m3u8", 6, 360, options)
        for path in [line for line in open("clip.m3u8").read().split() if line.endswith(".ts")][
            -2:
        ]:
            os.truncate(path, 0)
        publish = site.run_cli("camera", "publish", "/h/clip", "clip.m3u8")
        notices = [line for line in list_notices(publish) if "clock reset" not in line]
        if publish.returncode != 0 or notices:
            return []
        missing = set(range(540)) - set(site.export_frame_numbers("p1", "/h/clip"))
        return [f"exit 0 without frames {format_ranges(sorted(missing))}"] if missing else []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""An intact HLS recording from ffmpeg's segment muxer gets a notice of damage.

--control uses the hls muxer, whose continuity counters span the segments. AREA: publishing.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        if is_control:
            create_numbered_video("a.m3u8", 3, options="-hls_time 1 -hls_list_size 0".split())
        else:
            options = "-f segment -segment_time 1 -segment_list a.m3u8"
            create_numbered_video("a%d.ts", 3, options=options.split())
        publish = site.run_cli("camera", "publish", "/h/clip", "a.m3u8")
        assert site.export_frame_numbers("p1", "/h/clip") == list(range(90)), "frames are missing"
        return ["the intact input is reported as damaged"] if "damaged" in publish.errors else []


run_case(detect_fault)

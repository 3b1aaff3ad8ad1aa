#!/usr/bin/python3 -B
"""`publish` refuses an intact HLS playlist as truncated if its timestamps restart.

ffmpeg's `-hls_flags append_list` writes this, with #EXT-X-DISCONTINUITY, when a recorder restarts.
--control lets the second part's timestamps continue. AREA: publishing.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = ["-hls_time", 2, "-hls_list_size", 0]
        create_numbered_video("clip.m3u8", 8, options=options)
        options += ["-hls_flags", "append_list", "-output_ts_offset", 8.2 if is_control else 0]
        create_numbered_video("clip.m3u8", 8, 240, options)
        publish = site.run_cli("camera", "publish", "/h/clip", "clip.m3u8")
        if publish.returncode != 0:
            return [f"the intact playlist gives exit {publish.returncode}"]
        missing = set(range(480)) - set(site.export_frame_numbers("p1", "/h/clip"))
        return [f"frames {format_ranges(sorted(missing))} are missing"] if missing else []


run_case(detect_fault)

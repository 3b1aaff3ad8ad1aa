#!/usr/bin/python3 -B
"""`publish` of a local HLS recording that lacks EXT-X-ENDLIST neither publishes it nor fails."""
import subprocess

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        flags = () if is_control else ("-hls_flags", "omit_endlist")
        path = create_numbered_video(
            "list.m3u8", 12, options=("-hls_time", 2, "-hls_list_size", 0, *flags)
        )
        publish = site.spawn_cli(
            "camera", "publish", "/h/clip", path, "--preset", "light", "--timeout", 10
        )
        try:
            site.finish_cli(publish, timeout_s=90)
        except subprocess.TimeoutExpired:
            return ["publish of a 12 s file still runs after 90 s, with --timeout 10"]
        if publish.returncode == 2 and not is_control:
            return []
        frames = site.export_frame_numbers("camera", "/h/clip")
        return (
            []
            if frames == list(range(360))
            else [f"exit 0 with frames {format_ranges(frames)} of 0-359"]
        )


run_case(detect_fault)

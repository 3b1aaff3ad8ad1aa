#!/usr/bin/python3 -B
"""A clip whose audio track cannot be decoded at all is published with silence, exit 0 and no
notice."""
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        run_ffmpeg(
            "-i",
            create_numbered_video("a.mp4", 6),
            "-c",
            "copy",
            *(() if is_control else ("-bsf:a", "noise=1")),
            "b.mp4",
        )
        publish = site.run_cli("camera", "publish", "/h/clip", "b.mp4", "--preset", "light")
        if not is_control and (
            publish.returncode == 2 or (publish.returncode == 0 and list_notices(publish))
        ):
            return []
        site.run_checked("camera", "get", "/h/clip", "--copy", "-o", "out.mkv")
        samples = memoryview(run_ffmpeg("-i", "out.mkv", "-vn", "-f", "s16le", "-")).cast("h")
        return (
            []
            if max(samples) > 500
            else [f"exit 0, no notice, and the largest sample is {max(samples)}"]
        )


run_case(detect_fault)

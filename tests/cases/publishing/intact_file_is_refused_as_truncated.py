#!/usr/bin/python3 -B
"""PUB3: an intact file whose last picture lasts over 0.2 s must publish whole.

Control: the same containers at 30 frames a second.
"""
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, read_frame_numbers, run_ffmpeg


def detect_fault(checkout, is_control):
    rate = 30 if is_control else 1
    faults = []
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video("source.mp4", 0.4, has_audio=False)
        source = ("-r", rate, "-i", "source.mp4", "-q:v", 2)
        run_ffmpeg(*source, "-c:v", "mpeg4", "mpeg4.mp4")
        run_ffmpeg("-i", "mpeg4.mp4", "-c", "copy", "remuxed.avi")
        run_ffmpeg(*source, "sorenson.flv")
        run_ffmpeg(*source, "wmv.wmv")
        for path in ("remuxed.avi", "sorenson.flv", "wmv.wmv"):
            assert read_frame_numbers(path) == list(range(12)), f"{path} is not intact"
            publish = site.run_cli("camera", "publish", f"/h/{path}", path, "--preset", "light")
            if publish.returncode != 0:
                faults.append(f"{path}: exit {publish.returncode}: {list_notices(publish)[-1]}")
    return faults


run_case(detect_fault)

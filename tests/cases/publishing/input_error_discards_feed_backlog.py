#!/usr/bin/python3 -B
"""An input error makes `publish --live` discard the video that waits for a restarting daemon.

The daemon is down from 5 s to 24 s. A looped file of 20 s is renamed during its first pass, so the
second pass cannot open it. --control has no --loop, so the input ends with no error.
AREA: publishing.
"""
import os
import time

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges, read_frame_numbers


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = create_numbered_video("stage.mp4", 20)
        options = ["--live"] if is_control else ["--live", "--loop"]
        publish = site.spawn_cli("camera", "publish", "/h/live", path, *options)
        time.sleep(5)
        site.stop_nodes("camera")
        os.rename(path, "moved.mp4")
        time.sleep(19)
        site.start_nodes("camera")
        site.finish_cli(publish, timeout_s=50)
        time.sleep(5)
        site.run_cli("p1", "get", "/h/live", "--copy", "-o", "feed.mkv")
        missing = set(range(600)) - set(read_frame_numbers("feed.mkv"))
        return [f"frames {format_ranges(sorted(missing))} are missing"] if len(missing) > 5 else []


run_case(detect_fault)

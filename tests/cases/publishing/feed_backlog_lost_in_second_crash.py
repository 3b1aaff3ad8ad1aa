#!/usr/bin/python3 -B
"""PUB1, PUB7, CUS3: a second daemon crash loses part of the backlog of `publish --live`, which
still exits 0.
The camera's daemon is stopped for 50 s. It restarts, and is killed while it takes the backlog.
With --control, it gets SIGTERM instead. TMPDIR must be on a disk, not on a tmpfs.
"""
import os
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import (
    FRAME_RATE,
    create_numbered_video,
    format_ranges,
    read_frame_numbers,
    run_ffmpeg,
)

DURATION_S, DOWNTIME_S, CRASH_SEGMENT_COUNT = 66, 50, 22


def count_appended_segments(site):
    """Returns the length of the camera's longest publication."""
    return max(status["segment_count"] for status in site.list_publications("camera"))


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        # The noise brings the feed to its nominal 3 Mbit/s.
        run_ffmpeg(
            "-i",
            create_numbered_video("numbers.mp4", DURATION_S),
            "-threads",
            1,
            "-c:v",
            "mpeg4",
            "-q",
            2,
            "-vf",
            "scale=192:192:flags=neighbor,noise=alls=60:allf=t",
            "input.mkv",
        )
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", "input.mkv", "--live", "--timeout", 40
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 1
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        time.sleep(DOWNTIME_S)
        site.start_nodes("camera", should_wait=False)
        wait_for_condition(lambda: os.path.exists("camera.sock"), interval_s=0.01)
        time.sleep(0.05)
        wait_for_condition(
            lambda: count_appended_segments(site) >= CRASH_SEGMENT_COUNT, interval_s=0.002
        )
        site.stop_nodes("camera", signal_number=signal.SIGTERM if is_control else signal.SIGKILL)
        site.start_nodes("camera")
        if site.finish_cli(publish).returncode != 0:
            return ["publish failed, although it could have sent the lost segments again"]
        site.run_cli("p1", "export", "/h/live", "--copy", "--timeout", 5, "-o", "feed.mkv")
        expected, observed = range(DURATION_S * FRAME_RATE), read_frame_numbers("feed.mkv")
        print(f"sent frames {format_ranges(expected)}; published {format_ranges(observed)}")
        if observed == list(expected):
            return []
        return ["publish exits 0, but the feed does not have every frame exactly once"]


run_case(detect_fault)

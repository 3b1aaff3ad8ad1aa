#!/usr/bin/python3 -B
"""CUS3, PUB5: segments that a full disk lost block the hand-over of the earlier ones, and later
feeds of the name.
The camera's data directory is a tmpfs, so this needs root. With no pole in range, 5 segments reach
the disk; then only 16 MiB are free while 20 more are published. The camera is restarted with free
space and with the poles in range. With --control, the disk is never full.
"""
import os
import shutil
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

POLES, STORED_SEGMENT_COUNT, TOTAL_SEGMENT_COUNT, FREE_BYTES = ("p1", "p2", "p3"), 5, 25, 16 << 20


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:

        def wait_for_segments(count):
            wait_for_condition(
                lambda: any(
                    status["segment_count"] >= count for status in site.list_publications("camera")
                ),
                90,
            )
            time.sleep(0.5)

        mount_filesystem("camera", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
        site.start_nodes("camera")
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", 60), "--live"
        )
        wait_for_segments(STORED_SEGMENT_COUNT)
        with open("camera/filler", "wb") as filler:
            filler.write(bytes(0 if is_control else shutil.disk_usage("camera").free - FREE_BYTES))
        wait_for_segments(TOTAL_SEGMENT_COUNT)
        publish.kill()
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        os.remove("camera/filler")
        site.start_nodes()

        faults = []
        second = site.run_cli(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("second.mp4", 4, 5000),
            "--live",
            "--timeout",
            60,
        )
        for status in site.list_publications("camera"):
            print(
                "   ",
                status["stream"]["version"],
                {key: value for key, value in status.items() if key != "stream"},
            )
        if second.returncode != 0:
            faults.append("a later feed of the name is never reported safe to leave")
        site.stop_nodes("camera")
        site.run_cli("p1", "export", "/h/live", "--copy", "--timeout", 3, "-o", "feed.mkv")
        expected, observed = range(STORED_SEGMENT_COUNT * 2 * FRAME_RATE), read_frame_numbers(
            "feed.mkv"
        )
        if not set(expected) <= set(observed):
            faults.append(
                f"frames {format_ranges(expected)} are on the camera's disk, but the poles have"
                f" only {format_ranges(observed)}"
            )
        return faults


run_case(detect_fault)

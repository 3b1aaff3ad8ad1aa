#!/usr/bin/python3 -B
"""PUB1, PUB7: `publish --live` exits 0, "safe to leave", after its daemon lost segments on a
full disk.
The camera's data directory is a tmpfs, so this needs root. It is full for 14 s while no pole is in
range. The space is then freed and the daemon restarted. With --control, the disk is never full.
"""
import os
import signal
import subprocess
import time

from harness.case import run_case, wait_for_condition
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

POLES, DURATION_S = ("p1", "p2", "p3"), 30


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        mount_filesystem("camera", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
        site.start_nodes()
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("input.mp4", DURATION_S),
            "--live",
            "--timeout",
            40,
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 1
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes(*POLES)
        if not is_control:
            subprocess.run(
                ["dd", "if=/dev/zero", "of=camera/filler", "bs=1M"], stderr=subprocess.DEVNULL
            )
        time.sleep(14)
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        if not is_control:
            os.remove("camera/filler")
        site.start_nodes()
        if site.finish_cli(publish).returncode != 0:
            return ["publish failed, although it could have sent the lost segments again"]
        site.run_cli("p1", "export", "--all", "--copy", "--timeout", 5, "-o", "archive")
        site.run_cli("p1", "export", "/h/live", "--copy", "--timeout", 5, "-o", "feed.mkv")
        expected, observed = list(range(DURATION_S * FRAME_RATE)), read_frame_numbers("feed.mkv")
        if observed == expected:
            return []
        return [
            f"publish exits 0; expected frames {format_ranges(expected)}, observed"
            f" {format_ranges(observed)}"
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS5, CLI1: `publish --live 2>publish.log` dies of SIGABRT when the camera's disk fills.

The daemon's data and the log share a tmpfs, so this needs root. With --control, the disk fills in
the same way but the log is on another one.
"""
import os
import subprocess

from harness.case import run_case, wait_for_condition
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges

DURATION_S, PAGE_SIZE = 20, 4096


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        mount_filesystem("camera", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
        site.start_nodes()
        with open("publish.log" if is_control else "camera/publish.log", "ab", buffering=0) as log:
            publish = site.spawn_cli(
                "camera",
                "publish",
                "/h/live",
                create_numbered_video("input.mp4", DURATION_S),
                "--live",
                "--timeout",
                30,
                stderr=log,
                wrapper=("prlimit", "--core=0"),
            )
            wait_for_condition(
                lambda: any(
                    status["segment_count"] >= 2 for status in site.list_publications("camera")
                )
            )
            subprocess.run(
                ["dd", "if=/dev/zero", "of=camera/filler", "bs=1M"], stderr=subprocess.DEVNULL
            )
            # Progress lines would take up to 4 minutes to fill the log's last allocated page.
            log.write(b"\n" * (-os.fstat(log.fileno()).st_size % PAGE_SIZE))
        site.finish_cli(publish)
        observed = site.export_frame_numbers("p1", "/h/live")
        if len(observed) == DURATION_S * FRAME_RATE:
            return []
        return [
            f"publish ended with return code {publish.returncode}; expected frames "
            f"0-{DURATION_S * FRAME_RATE - 1}, observed {format_ranges(observed)}"
        ]


run_case(detect_fault)

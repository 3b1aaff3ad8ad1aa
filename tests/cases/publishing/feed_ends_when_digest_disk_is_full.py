#!/usr/bin/python3 -B
"""`publish --live --digests FILE` ends the feed when the disk of FILE fills."""
import contextlib
import os

from harness.case import run_case, wait_for_condition
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        mount_filesystem("disk", "-t", "tmpfs", "-o", "size=64k", "tmpfs")
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/feed",
            create_numbered_video("a.mp4", 34),
            "--live",
            "--preset",
            "light",
            "--digests",
            "disk/feed.sha256",
        )
        wait_for_condition(
            lambda: os.path.exists("disk/feed.sha256") and os.path.getsize("disk/feed.sha256"),
            description="a digest",
        )
        if not is_control:
            with contextlib.suppress(OSError), open("disk/filler", "wb", buffering=0) as file:
                while True:
                    file.write(bytes(4096))
        site.finish_cli(publish)
        frames = site.export_frame_numbers("camera", "/h/feed")
        return (
            []
            if frames == list(range(1020))
            else [f"the feed has frames {format_ranges(frames)} of 0-1019"]
        )


run_case(detect_fault)

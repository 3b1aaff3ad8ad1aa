#!/usr/bin/python3 -B
"""`publish --live --digests FILE` ends the feed when the disk of FILE fills."""
import contextlib
import os

from media_site import Site, create_video, format_ranges, run_case, wait_until


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        site.mount_filesystem("disk", "-t", "tmpfs", "-o", "size=64k", "tmpfs")
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/feed",
            create_video("a.mp4", 34),
            "--live",
            "--preset",
            "light",
            "--digests",
            "disk/feed.sha256",
        )
        wait_until(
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


run_case(check_behaviour)

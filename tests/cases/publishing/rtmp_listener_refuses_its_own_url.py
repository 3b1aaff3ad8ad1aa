#!/usr/bin/python3 -B
"""An RTMP listener must accept a sender that uses exactly the listener's URL.

Control: the path has two components and no file name extension.
"""
import time

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    paths = ["live/secret"] if is_control else ["live/ab+c/d/e==", "live/cam.flv", "live/cam.mp4"]
    faults = []
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video("a.mp4", 4)
        for index, path in enumerate(paths):
            url = f"rtmp://{site.get_address('camera')}:{31000 + index}/{path}"
            publish = site.spawn_cli(
                "camera", "publish", f"/h/{index}", url, "--live", "--preset", "light"
            )
            time.sleep(3)
            sender = [
                "ffmpeg",
                "-nostdin",
                "-v",
                "error",
                "-re",
                "-i",
                "a.mp4",
                "-c",
                "copy",
                "-f",
                "flv",
                url,
            ]
            site.spawn_process(sender).wait(30)
            time.sleep(1)
            publish.terminate()
            if site.finish_cli(publish).returncode != 0:
                assert "is refused" in publish.errors, publish.errors
                faults.append(f"path {path}: the sender with the same URL is refused")
    return faults


run_case(detect_fault)

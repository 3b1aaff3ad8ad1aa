#!/usr/bin/python3 -B
"""Ogg in a pipe that ends inside a frame is published as far as it goes, with status 0.

--control gives the truncated Ogg input as a file.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = Path(
            create_numbered_video("clip.ogg", 4, options=("-c:v", "libtheora"), has_audio=False)
        )
        path.write_bytes(path.read_bytes()[:-50])
        source = site.spawn_process(["cat", path], stdout=subprocess.PIPE)
        location = path if is_control else "-"
        publish = site.run_cli("camera", "publish", "/h/clip", location, stdin=source.stdout)
        return [] if publish.returncode == 2 else ["the truncated input is published"]


run_case(detect_fault)

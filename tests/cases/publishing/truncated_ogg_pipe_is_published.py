#!/usr/bin/python3 -B
"""Ogg in a pipe that ends inside a frame is published as far as it goes, with status 0.

--control gives the truncated Ogg input as a file.
"""
import subprocess
from pathlib import Path

from media_site import Site, create_video, run_case


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        path = Path(create_video("clip.ogg", 4, options=("-c:v", "libtheora"), has_audio=False))
        path.write_bytes(path.read_bytes()[:-50])
        source = site.spawn_process(["cat", path], stdout=subprocess.PIPE)
        location = path if is_control else "-"
        publish = site.run_cli("camera", "publish", "/h/clip", location, stdin=source.stdout)
        return [] if publish.returncode == 2 else ["the truncated input is published"]


run_case(check_behaviour)

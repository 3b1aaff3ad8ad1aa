#!/usr/bin/python3 -B
"""PUB3, EXP1: publishing a saved feed again reduces all of it to the size of its first picture.

Trigger: a feed has a version of 160x90 and then one of 640x360. `export --copy` joins them.
Expected: the clip keeps 640x360, the size of the largest version.
Control: the export is re-encoded.
"""
import subprocess

from harness.case import run_case
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def read_picture_width(path):
    command = ["ffprobe", "-v", "error", "-select_streams", "v", "-show_entries", "stream=width"]
    return int(subprocess.check_output([*command, "-of", "csv=p=0", path]))


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        for size in ("160x90", "640x360"):
            source = ["-f", "lavfi", "-i", f"testsrc=s={size}:r=30:d=4", "-pix_fmt", "yuv420p"]
            subprocess.run(["ffmpeg", "-v", "error", *source, f"{size}.mp4"], check=True)
            options = ("--live", "--preset", "light")
            site.run_checked("camera", "publish", NAME, f"{size}.mp4", *options)
        encoding = [] if is_control else ["--copy"]
        site.run_checked("p1", "export", NAME, "-o", "feed.mkv", *encoding)
        publisher = site.run_checked("camera", "publish", "/h/old", "feed.mkv", "--preset", "light")
        site.run_checked("p1", "get", "/h/old", "-o", "saved.mp4")
        width = read_picture_width("saved.mp4")
        if width == 640:
            return []
        return [f"the clip is {width} pixels wide; expected 640. Messages: {publisher.errors!r}"]


run_case(detect_fault)

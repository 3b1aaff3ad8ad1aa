#!/usr/bin/python3 -B
"""`publish` never ends for a DASH recording whose segments are byte ranges of one file.

--control gives each segment a file of its own, and must be published.
"""
import subprocess

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = ("-seg_duration", 2, "-single_file", 0 if is_control else 1)
        path = create_numbered_video("clip.mpd", 6, options=options)
        publish = site.spawn_cli("camera", "publish", "/h/clip", path)
        try:
            site.finish_cli(publish, timeout_s=60)
        except subprocess.TimeoutExpired:
            return ["publish does not end"]
        is_correct = publish.returncode == (0 if is_control else 2)
        return [] if is_correct else [f"publish ends with {publish.returncode}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""Of two concatenated Matroska files with different tracks, most of the second is dropped.

Only the second has sound. --control gives both the same tracks, and they must be published whole.
"""
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        paths = [
            create_numbered_video("a.mkv", 2, has_audio=is_control),
            create_numbered_video("b.mkv", 2, 60),
        ]
        Path("clip.mkv").write_bytes(b"".join(Path(path).read_bytes() for path in paths))
        publish = site.run_cli("camera", "publish", "/h/clip", "clip.mkv")
        if publish.returncode != 0:
            return [] if publish.returncode == 2 and not is_control else ["publish fails"]
        missing = set(range(120)) - set(site.export_frame_numbers("p1", "/h/clip"))
        return [f"frames {format_ranges(sorted(missing))} are missing"] if missing else []


run_case(detect_fault)

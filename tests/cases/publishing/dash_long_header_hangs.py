#!/usr/bin/python3 -B
"""`publish` never ends for byte-range DASH whose first mediaRange follows byte 4096. AREA:
publishing.

--control omits the comment that moves it there. Both must exit with 2.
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
            create_numbered_video("clip.mpd", 6, options=("-seg_duration", 2, "-single_file", 1))
        )
        if not is_control:
            path.write_text(path.read_text().replace("<Period", f"<!-- {'x' * 4096} --><Period", 1))
        publish = site.spawn_cli("camera", "publish", "/h/clip", path)
        try:
            site.finish_cli(publish, timeout_s=30)
        except subprocess.TimeoutExpired:
            return ["publish does not end within 30 s"]
        return [] if publish.returncode == 2 else [f"publish ends with {publish.returncode}"]


run_case(detect_fault)

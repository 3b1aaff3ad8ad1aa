#!/usr/bin/python3 -B
"""An SWF file that is shorter than its header declares is published, with status 0.

--control publishes the intact file, and the same video as ffmpeg streams it to a pipe.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = Path(create_numbered_video("clip.swf", 2, options=("-c:v", "flv1"), has_audio=False))
        if not is_control:
            content = path.read_bytes()
            path.write_bytes(content[: len(content) // 2])
            publish = site.run_cli("camera", "publish", "/h/clip", path)
            return [] if publish.returncode == 2 else ["the truncated file is published"]
        Path("streamed").write_bytes(run_ffmpeg("-i", path, "-c:v", "flv1", "-f", "swf", "-"))
        source = site.spawn_process(["cat", "streamed"], stdout=subprocess.PIPE)
        results = [
            site.run_cli("camera", "publish", "/h/clip", path),
            site.run_cli("camera", "publish", "/h/streamed", "-", stdin=source.stdout),
        ]
        return ["an intact input is refused" for result in results if result.returncode != 0]


run_case(detect_fault)

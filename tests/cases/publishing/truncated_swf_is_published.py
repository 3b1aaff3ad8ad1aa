#!/usr/bin/python3 -B
"""An SWF file that is shorter than its header declares is published, with status 0.

--control publishes the intact file, and the same video as ffmpeg streams it to a pipe.
"""
import subprocess
from pathlib import Path

from media_site import Site, create_video, run_case, run_ffmpeg


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        path = Path(create_video("clip.swf", 2, options=("-c:v", "flv1"), has_audio=False))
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


run_case(check_behaviour)

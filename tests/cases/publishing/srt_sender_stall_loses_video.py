#!/usr/bin/python3 -B
"""An SRT listener disconnects a sender that stalls for 8 s, although it should keep it for 15 s."""
import signal
import time

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path, url = (
            create_numbered_video("a.mp4", 20),
            f"srt://{site.get_address('camera')}:{INGEST_PORT}",
        )
        publish = site.spawn_cli("camera", "publish", "/h/feed", url, "--live", "--preset", "light")
        time.sleep(2)
        sender = site.spawn_process(
            [
                "ffmpeg",
                "-nostdin",
                "-v",
                "error",
                "-re",
                "-i",
                path,
                "-c",
                "copy",
                "-f",
                "mpegts",
                url,
            ]
        )
        time.sleep(5)
        sender.send_signal(signal.SIGSTOP)
        time.sleep(4 if is_control else 8)
        sender.send_signal(signal.SIGCONT)
        sender.wait(40)
        time.sleep(3)
        publish.send_signal(signal.SIGINT)
        site.finish_cli(publish)
        frames = site.export_frame_numbers("camera", "/h/feed")
        print(f"sender exit {sender.returncode}; frames {format_ranges(frames)}")
        missing = sorted(set(range(570)) - set(frames))
        return [f"frames {format_ranges(missing)} are missing"] if missing else []


run_case(detect_fault)

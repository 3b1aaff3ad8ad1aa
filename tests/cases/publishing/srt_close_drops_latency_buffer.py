#!/usr/bin/python3 -B
"""When an SRT sender closes normally, the feed loses the frames in the listener's latency buffer.

The sender asks for 2 s of latency, so the last 2 s are lost, with no notice and exit status 0.
--control keeps the connection open for 3 s after the last frame. AREA: publishing.
"""
import signal
import subprocess
import time

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite
from harness.video import create_numbered_video, format_ranges

FRAME_COUNT = 240
# The demuxers hold the last few frames until the input ends.
FRAME_TOLERANCE = 15


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = create_numbered_video("a.ts", FRAME_COUNT / 30)
        url = f"srt://{site.get_address('camera')}:{INGEST_PORT}"
        publish = site.spawn_cli("camera", "publish", "/h/feed", url, "--live", "--preset", "light")
        time.sleep(2)
        copy_options = ["-c", "copy", "-f", "mpegts"]
        sender = site.spawn_process(
            ["ffmpeg", "-v", "error", "-probesize", "32", "-f", "data", "-i", "-", "-map", "0"]
            + ["-c", "copy", "-f", "data", f"{url}?latency=2000000"],
            stdin=subprocess.PIPE,
        )
        source = ["ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, *copy_options, "-"]
        subprocess.run(source, stdout=sender.stdin, check=True)
        # Even without --control, the listener has time to acknowledge every packet.
        time.sleep(3 if is_control else 0.3)
        sender.stdin.close()
        assert sender.wait(10) == 0, f"the sender exited with {sender.returncode}"
        time.sleep(4)
        publish.send_signal(signal.SIGINT)
        site.finish_cli(publish)
        frames = site.export_frame_numbers("p1", "/h/feed")
        print(f"frames: {format_ranges(frames)}")
        missing = sorted(set(range(FRAME_COUNT - FRAME_TOLERANCE)) - set(frames))
        return [f"frames {format_ranges(missing)} are missing"] if missing else []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""Valid inputs that 1cce79a takes exit with 2: a whole streamed FLV with a 5 kB comment, and an SRT
URL with a '?' in its stream ID. --control has a short comment and no '?'. AREA: publishing.
"""
import signal
import subprocess
import time
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite
from harness.video import run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        comment = "comment=" + "x" * (10 if is_control else 5000)
        source = "-f lavfi -i testsrc2=s=64x64:d=2 -t 100 -c:v libx264".split()
        Path("a.flv").write_bytes(run_ffmpeg(*source, "-metadata", comment, "-f", "flv", "-"))
        pipe = site.spawn_process(["cat", "a.flv"], stdout=subprocess.PIPE).stdout
        clip = site.run_cli("camera", "publish", "/h/clip", "-", stdin=pipe)
        stream_id = "live/main" if is_control else "live/main?token=abc"
        url = f"srt://{site.get_address('camera')}:{INGEST_PORT}?streamid={stream_id}"
        feed = site.spawn_cli("camera", "publish", "/h/feed", url, "--live")
        time.sleep(2)
        feed.send_signal(signal.SIGINT)
        site.finish_cli(feed)
        return [process.errors.strip() for process in (clip, feed) if process.returncode == 2]


run_case(detect_fault)

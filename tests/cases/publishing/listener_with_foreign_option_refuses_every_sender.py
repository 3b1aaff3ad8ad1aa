#!/usr/bin/python3 -B
"""A listener with a bad --input-option does not exit with 2, and then accepts no sender.

The option belongs to another protocol, or an RTMP option has a bad value. --control has options
that FFmpeg does not know at all. AREA: publishing.
"""
import signal
import time

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite

CASES = (
    ("srt://{}:{}", "rtsp_transport=tcp"),
    ("rtmp://{}:{}/live/key", "passphrase=0123456789ab"),
    ("rtmp://{}:{}/live/key", "rtmp_buffer=abc"),
)


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for index, (url_format, option) in enumerate(CASES):
            url = url_format.format(site.get_address("camera"), INGEST_PORT + index)
            arguments = ["--live", "--input-option", "unknown=1" if is_control else option]
            publish = site.spawn_cli("camera", "publish", f"/h/feed{index}", url, *arguments)
            time.sleep(3)
            if publish.poll() != 2:
                faults.append(f"{url} with {option} did not exit with 2")
                publish.send_signal(signal.SIGINT)
            site.finish_cli(publish)
        return faults


run_case(detect_fault)

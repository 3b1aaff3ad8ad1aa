#!/usr/bin/python3 -B
"""PUB6: an RTMP listener refuses the next sender while a connection that has sent nothing stays
open.
The sender connects after 7 s of that silence. With --control, the silent connection is left out.
"""
import socket
import time

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site, socket.socket() as idle_connection:
        site.start_nodes()
        address = (site.get_address("camera"), INGEST_PORT)
        url = "rtmp://%s:%d/live/main" % address
        path = create_numbered_video("input.mp4", 3)

        def send_video():
            return site.spawn_process(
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
                    "flv",
                    url,
                ]
            ).wait(30)

        site.spawn_cli("camera", "publish", "/h/live", url, "--live")
        time.sleep(3)
        assert send_video() == 0, "the first sender could not connect"
        time.sleep(2)
        if not is_control:
            idle_connection.connect(address)
        time.sleep(7)
        return (
            []
            if send_video() == 0
            else ["the next sender is refused after 7 s of silence; the documented limit is 3 s"]
        )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""PUB8: when an RTSP camera with B-frames steps its clock forward, the feed freezes and drops
video.
After 6 s the NTP time in the camera's RTCP sender reports steps by CLOCK_STEP_S; its RTP timestamps
stay continuous. With --control, the clock does not step.
"""
import socket
import signal
import time

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, format_ranges
from rtsp_camera import create_pictures, serve_client

DURATION_S, STEP_TIME_S, CLOCK_STEP_S = 16, 6, 60


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site, socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        site.start_nodes()
        pictures = create_pictures(DURATION_S, b_frame_count=2)
        url = f"rtsp://127.0.0.1:{server.getsockname()[1]}/stream"
        publish = site.spawn_cli("camera", "publish", "/h/live", url, "--live")
        step_s = 0 if is_control else CLOCK_STEP_S
        with serve_client(
            server, pictures, lambda time_s: step_s * (time_s >= STEP_TIME_S), has_audio=True
        ):
            time.sleep(2)
            publish.send_signal(signal.SIGINT)
            assert site.finish_cli(publish).returncode == 0
        observed = site.export_frame_numbers("p1", "/h/live")
        missing_count = len(set(range(len(pictures))) - set(observed))
        print(f"sent frames 0-{len(pictures) - 1}; published {format_ranges(observed)}")
        if missing_count <= 2 * FRAME_RATE and len(observed) <= len(pictures) + 10 * FRAME_RATE:
            return []
        return [
            f"{DURATION_S} s were sent; the feed lasts {len(observed) / FRAME_RATE:.1f} s "
            f"and lacks {missing_count} of {len(pictures)} frames"
        ]


run_case(detect_fault)

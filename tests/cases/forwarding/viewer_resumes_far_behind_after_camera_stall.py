#!/usr/bin/python3 -B
"""After the camera's daemon stalls for 25 s, a session resumes far over 8 s behind the camera.

`ridgecast publish --live` queues its segments meanwhile. The delay of a segment is its arrival time
less its scheduled publication time, which is 2 s less than the delay from the camera.
Usage: SCRIPT CHECKOUT [--control]. In the control the relay is paused, and not the camera's daemon.
"""

import signal
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
PAUSE_S = 25
PAUSE_COUNT = 3
MAX_DELAY_S = 8


def detect_fault(checkout, is_control):
    nodes = ["camera", "pole1", "pole2", "phone"]
    with ForwardingSite(checkout, nodes, {"pole2": "custody_mb = 0"}) as site:
        for first, second in zip(nodes, nodes[1:]):
            site.link_nodes(first, second)
        site.start_nodes()
        subprocess.run(
            [
                "ffmpeg",
                "-nostdin",
                "-v",
                "error",
                "-f",
                "lavfi",
                "-i",
                "testsrc=size=160x96:rate=30:duration=4",
                "-pix_fmt",
                "yuv420p",
                "input.y4m",
            ],
            check=True,
        )
        site.spawn_cli("camera", "publish", FEED_NAME, "input.y4m", "--live", "--loop")
        site.wait_for_name("phone", FEED_NAME)
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 6, 30), "6 segments before the pause"
        )
        first_version = viewer.segments[0][1]
        first_publication_time = min(
            arrival - 2 * number for arrival, _, number, _ in viewer.segments
        )
        paused_daemon = site.daemons["pole1" if is_control else "camera"]
        for _ in range(PAUSE_COUNT):
            paused_daemon.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            delivered_count = len(viewer.segments)
            paused_daemon.send_signal(signal.SIGCONT)
            time.sleep(16)
            segments = require_condition(viewer.segments[delivered_count:], "the session to resume")
            delays_s = {
                number: arrival - first_publication_time - 2 * number
                for arrival, version, number, _ in segments
                if version == first_version
            }
            print(
                "after the pause:",
                *(f"#{number}:{delay_s:.0f}s" for number, delay_s in delays_s.items()),
            )
            if any(delay_s > MAX_DELAY_S for delay_s in delays_s.values()):
                return True
        return False


run_case(detect_fault)

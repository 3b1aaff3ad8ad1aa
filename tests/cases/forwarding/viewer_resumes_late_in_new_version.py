#!/usr/bin/python3 -B
"""After the camera's daemon is off for 25 s, a session plays the backlog of the new version.

`ridgecast publish --live` queues its segments meanwhile. No segment may arrive over 8 s after it
was due.
Usage: SCRIPT CHECKOUT [--control]. In the control the daemon is off for 1 s.
"""

import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
MAX_DELAY_S = 8


def detect_fault(checkout, is_control):
    nodes = ["camera", "pole1", "pole2", "phone"]
    with ForwardingSite(checkout, nodes, {"pole2": "custody_mb = 0"}) as site:
        for first, second in zip(nodes, nodes[1:]):
            site.link_nodes(first, second)
        site.start_nodes()
        source = "-f lavfi -i testsrc=size=160x96:rate=30:duration=4 -pix_fmt yuv420p"
        subprocess.run(f"ffmpeg -nostdin -v error {source} input.y4m".split(), check=True)
        site.spawn_cli("camera", "publish", FEED_NAME, "input.y4m", "--live", "--loop")
        site.wait_for_name("phone", FEED_NAME)
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(wait_until(lambda: len(viewer.segments) >= 3, 30), "3 segments")
        first_version = viewer.segments[0][1]
        site.stop_nodes("camera")
        time.sleep(1 if is_control else 25)
        site.start_nodes("camera")
        require_condition(
            wait_until(lambda: viewer.segments[-1][1] != first_version, 30), "the new version"
        )
        time.sleep(16)
        version = viewer.segments[-1][1]
        segment_count = max(
            publication["segment_count"]
            for publication in site.get_status("camera")["publications"]
            if publication["stream"]["version"] == version
        )
        # The newest segment is up to 2 s old, so this understates each delay by as much.
        first_publication_time = time.monotonic() - 2 * (segment_count - 1)
        delays_s = {
            number: arrival - first_publication_time - 2 * number
            for arrival, segment_version, number, _ in viewer.segments
            if segment_version == version
        }
        print(*(f"#{number}:{delay_s:.0f}s" for number, delay_s in delays_s.items()))
        return max(delays_s.values()) > MAX_DELAY_S


run_case(detect_fault)

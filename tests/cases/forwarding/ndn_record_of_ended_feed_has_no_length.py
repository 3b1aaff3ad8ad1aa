#!/usr/bin/python3 -B
"""NDN discovery returns a record with no SegmentCount for a feed that a power loss has ended.

The feed is signed with --key, so the daemon that returns cannot sign a final revision.
Usage: SCRIPT CHECKOUT [--control]. The control stops `publish` with SIGINT.
"""

import io
import signal
import subprocess
import time

from harness.case import require_condition, run_case
from harness.local_clients import express_interest
from harness.sites.forwarding import ForwardingSite
from harness.tlv import read_elements

FEED_NAME = "/h/live/main"
CONTENT_TYPE, SEGMENT_COUNT_TYPE = 21, 136


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole"]) as site:
        site.link_nodes("camera", "pole")
        site.start_nodes()
        source = "-f lavfi -i testsrc=size=160x96:rate=30:duration=2 -pix_fmt yuv420p input.y4m"
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *source.split()], check=True)
        options = ("--live", "--loop", "--key", "keys/camera.key")
        publish = site.spawn_cli("pole", "publish", FEED_NAME, "input.y4m", *options)
        site.wait_for_name("camera", FEED_NAME)
        time.sleep(4)
        publish.send_signal(signal.SIGINT if is_control else signal.SIGSTOP)
        time.sleep(4)
        site.stop_nodes("pole")
        publish.kill()
        site.start_nodes("pole")
        # The daemon ends the feed 30 s after its start.
        time.sleep(40)
        outcome, fields = express_interest("pole", f"{FEED_NAME}/32=metadata", is_discovery=True)
        require_condition(outcome == "data", "a record")
        return SEGMENT_COUNT_TYPE not in dict(read_elements(io.BytesIO(fields[CONTENT_TYPE])))


run_case(detect_fault)

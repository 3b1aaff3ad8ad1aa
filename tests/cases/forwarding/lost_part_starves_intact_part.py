#!/usr/bin/python3 -B
"""B3, CUS1: requests for a lost part of a feed make fetches of its intact, later part fail.

pole1-3 hold segments 0-39 and are switched off with the camera; pole4-6 hold segments 40-51. One
client keeps 12 requests for the first part open. --control has no such client.
Harness: tests/cases/forwarding.
"""
import contextlib
import threading
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import create_layers

LAYER_KBPS, NAME = [30, 45, 75, 150], "/h/live"
OLD_POLES, NEW_POLES = ["pole1", "pole2", "pole3"], ["pole4", "pole5", "pole6"]


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(["pole0", "pole7"], "custody_mb = 0")
    with ForwardingSite(
        checkout, ["camera", "pole0", "pole7", *OLD_POLES, *NEW_POLES], settings
    ) as site:
        for node in ("camera", *OLD_POLES, *NEW_POLES):
            site.link_nodes("pole0", node)
        site.link_nodes("pole0", "pole7")
        site.start_nodes("camera", "pole0", *OLD_POLES)
        client = ControlClient("camera", timeout_s=None)
        client.start_publication(NAME, "live", LAYER_KBPS)

        def append_segments(first, end):
            for number in range(first, end):
                client.get_result("append_segment", create_layers(NAME, number, LAYER_KBPS))
            require_condition(
                wait_until(
                    lambda: client.get_result("get_publication_status")["fully_acknowledged_count"]
                    == end,
                    60,
                ),
                "the hand-over",
            )

        append_segments(0, 40)
        site.stop_nodes(*OLD_POLES)
        site.start_nodes(*NEW_POLES)
        append_segments(40, 52)
        client.get_result("finish_publication", duration=104)
        time.sleep(2)
        site.stop_nodes("camera", "pole0")
        site.start_nodes("pole0", "pole7")
        name = site.wait_for_name("pole7", NAME)["versioned_name"]

        def fetch_segment(segment):
            with ControlClient("pole7") as reader:
                reply, _ = reader.call_method(
                    "fetch_segment",
                    name=name,
                    segment=segment,
                    layer_count=1,
                    is_playback=False,
                    timeout=10,
                )
            return reply.get("error", {}).get("code", "data")

        def request_missing_segment(segment):
            with contextlib.suppress(OSError):
                while True:
                    fetch_segment(segment)
                    time.sleep(0.05)

        for index in range(0 if is_control else 12):
            threading.Thread(target=request_missing_segment, args=[index], daemon=True).start()
            time.sleep(0.3)
        time.sleep(10)
        outcomes = []
        for number in range(40, 44):
            start_time = time.monotonic()
            outcomes.append(fetch_segment(number))
            print(
                f"segment {number}: {outcomes[-1]} after {time.monotonic() - start_time:.1f} s",
                flush=True,
            )
        return set(outcomes) != {"data"}


run_case(detect_fault)

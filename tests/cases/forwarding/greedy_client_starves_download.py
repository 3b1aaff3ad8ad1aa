#!/usr/bin/python3 -B
"""B3, CUS1: one client that requests unpublished segments of a dead camera's feed makes other
clients' fetches of its acknowledged segments fail.

The reading pole has cached the base layers only. The client keeps two overlapping requests open
for each of the next 28 segments. --control has no such client.
Harness: tests/cases/forwarding.
"""
import contextlib
import threading
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import create_layers

LAYER_KBPS, NAME, SEGMENT_COUNT = [30, 45, 75, 150], "/h/live", 12


def detect_fault(checkout, is_control):
    nodes = ["camera", "pole1", "pole2", "pole3", "pole4", "pole5"]
    with ForwardingSite(checkout, nodes, dict.fromkeys(nodes[4:], "custody_mb = 0")) as site:
        for pair in zip(nodes, nodes[1:]):
            site.link_nodes(*pair)
        site.start_nodes()
        client = ControlClient("camera", timeout_s=None)
        client.start_publication(NAME, "live", LAYER_KBPS)
        for number in range(SEGMENT_COUNT):
            client.get_result("append_segment", create_layers(NAME, number, LAYER_KBPS))
        require_condition(
            wait_until(
                lambda: client.get_result("get_publication_status")["fully_acknowledged_count"]
                == SEGMENT_COUNT,
                50,
            ),
            "the hand-over",
        )
        name = site.wait_for_name("pole5", NAME)["versioned_name"]

        def fetch_segment(segment, layer_count):
            with ControlClient("pole5") as reader:
                reply, layers = reader.call_method(
                    "fetch_segment",
                    name=name,
                    segment=segment,
                    layer_count=layer_count,
                    is_playback=False,
                    timeout=10,
                )
            outcome = "data" if len(layers) == layer_count else f"only {len(layers)} layers"
            return reply.get("error", {}).get("code", outcome)

        for number in range(SEGMENT_COUNT):
            require_condition(fetch_segment(number, 1) == "data", "a base layer")
        site.stop_nodes("camera")

        def request_missing_segment(segment):
            with contextlib.suppress(OSError):
                while True:
                    fetch_segment(segment, 1)
                    time.sleep(0.05)

        for index in range(0 if is_control else 56):
            threading.Thread(
                target=request_missing_segment, args=[SEGMENT_COUNT + index % 28], daemon=True
            ).start()
            time.sleep(0.18)
        time.sleep(15)
        outcomes = []
        for number in range(4):
            start_time = time.monotonic()
            outcomes.append(fetch_segment(number, 4))
            print(
                f"segment {number}: {outcomes[-1]} after {time.monotonic() - start_time:.1f} s",
                flush=True,
            )
        download = site.run_cli(
            "pole5",
            "get",
            NAME,
            "--raw",
            "output",
            "--duration",
            "20",
            "--timeout",
            "25",
        )
        print("get --raw: exit", download.returncode, *download.errors.splitlines()[-1:])
        return set(outcomes) != {"data"}


run_case(detect_fault)

#!/usr/bin/python3 -B
"""The control method `take_inventory` with timeout = 0.5 replies after 3 s if a pole is silent.

Usage: SCRIPT CHECKOUT [--control]. In the control no pole is paused.
"""

import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

CLIP_NAME = "/h/replay/goal"
TIMEOUT_S = 0.5


def detect_fault(checkout, is_control):
    nodes = ["camera", "pole1", "pole2", "pole3"]
    with ForwardingSite(checkout, nodes) as site:
        for first, second in zip(nodes, nodes[1:]):
            site.link_nodes(first, second)
        site.start_nodes()
        publish_stream("camera", CLIP_NAME, 2)
        site.wait_for_name("pole3", CLIP_NAME)
        require_condition(
            wait_until(lambda: site.has_route("pole1", "pole3"), 15), "a route to pole3"
        )
        time.sleep(3)
        if not is_control:
            site.daemons["pole3"].send_signal(signal.SIGSTOP)
        with ControlClient("pole1") as client:
            start_time = time.monotonic()
            reply, _ = client.call_method("take_inventory", name=CLIP_NAME, timeout=TIMEOUT_S)
            elapsed_s = time.monotonic() - start_time
        print(f"timeout={TIMEOUT_S}; reply after {elapsed_s:.1f} s: {reply}")
        return elapsed_s > TIMEOUT_S + 1


run_case(detect_fault)

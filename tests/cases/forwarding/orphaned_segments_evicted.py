#!/usr/bin/python3 -B
"""CUS4, PUB1: a camera evicts the last copy of segments that it counts as unacknowledged, reports
no loss, and never finishes the hand-over.

pole1-3 acknowledge a feed and are destroyed, while a relay with custody_mb = 0 stays in range. The
camera goes on, and its store fills. Then pole4-6 start. Expected: the finished feed becomes safe,
or its status reports lost segments. --control gives the camera a large store.
Harness: tests/cases/forwarding.
"""
import itertools
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import create_layers

LAYER_KBPS = [30, 45, 75, 150]
OLD_POLES, NEW_POLES = ["pole1", "pole2", "pole3"], ["pole4", "pole5", "pole6"]


def detect_fault(checkout, is_control):
    settings = {
        "camera": "" if is_control else "custody_mb = 2\ncache_mb = 1",
        "pole0": "custody_mb = 0\ncache_mb = 1",
    }
    with ForwardingSite(checkout, ["camera", "pole0", *OLD_POLES, *NEW_POLES], settings) as site:
        for node in ("camera", *OLD_POLES, *NEW_POLES):
            site.link_nodes("pole0", node)
        site.start_nodes("camera", "pole0", *OLD_POLES)
        client = ControlClient("camera", timeout_s=None)
        client.start_publication("/h/live", "live", LAYER_KBPS)
        numbers = itertools.count()

        def append_segments(count, interval_s):
            for number in itertools.islice(numbers, count):
                client.get_result("append_segment", create_layers("/h/live", number, LAYER_KBPS))
                time.sleep(interval_s)

        def get_status():
            return {
                key: value
                for key, value in client.get_result("get_publication_status").items()
                if key != "stream"
            }

        append_segments(20, 0.1)
        require_condition(
            wait_until(lambda: get_status()["fully_acknowledged_count"] == 20, 50),
            "20 acknowledged",
        )
        site.stop_nodes(*OLD_POLES)
        wait_until(lambda: get_status()["fully_acknowledged_count"] == 0, 95)
        print(get_status())
        append_segments(20, 0.1)
        client.get_result("finish_publication", duration=80)
        site.start_nodes(*NEW_POLES)
        has_result = wait_until(
            lambda: get_status()["is_safe_to_leave"] or get_status().get("lost_count"), 60
        )
        print(get_status())
        return not has_result


run_case(detect_fault)

#!/usr/bin/python3 -B
"""The Data packet `CUT/v=VERSION/32=source` has other bytes once the cut's source feed ends."""
import time

from harness.case import require_condition, run_case
from harness.local_clients import express_interest
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole1", "pole2", "pole3"]) as site:
        for pole in ("pole1", "pole2", "pole3"):
            site.link_nodes("camera", pole)
        site.start_nodes()
        feed = LiveFeed("camera", "/h/live")
        time.sleep(5)
        site.run_checked("camera", "cut", "/h/live", "/h/cut", "--duration", "2")
        name = site.wait_for_name("pole1", "/h/cut")["versioned_name"] + "/32=source"
        first = express_interest("pole1", name)
        require_condition(first[0] == "data", f"Data for {name}")
        if not is_control:
            feed.finish_feed()
        time.sleep(3)
        second = express_interest("pole1", name)
        require_condition(second[0] == "data", f"Data for {name}")
        is_same_name, is_same_content = (first[1][field] == second[1][field] for field in (7, 21))
        print(f"{name}: same Name: {is_same_name}; same Content: {is_same_content}")
        return not is_same_content and bool(is_same_name)


run_case(detect_fault)

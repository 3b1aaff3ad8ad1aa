#!/usr/bin/python3 -B
"""A phone's NDN socket serves a withdrawn clip without time limit, with its pole in range.

The phone has fetched the clip, and is out of range for 3 s while it is withdrawn. 65 s later an
NDN client asks for the manifest and a chunk by their versioned names, and must get NoRoute.
AREA: forwarding. Usage: SCRIPT CHECKOUT [--control]. In the control the phone stays in range.
"""

import time

from harness.case import require_condition, run_case
from harness.local_clients import ControlClient, express_interest
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole", "phone"]) as site:
        site.link_nodes("camera", "pole")
        proxy = site.link_nodes("pole", "phone", delay_s=0.001)
        site.start_nodes()
        name = f"/h/clip/v={publish_stream('camera', '/h/clip', 2)['version']}"
        publish_stream("camera", "/h/other", 1)
        site.wait_for_name("phone", "/h/clip")
        uris = [f"{name}/seq=0", f"{name}/seq=0/0/seg=0"]
        for uri in uris:
            require_condition(express_interest("phone", uri)[0] == "data", f"Data for {uri}")
        proxy.is_blocked = [not is_control] * 2
        site.run_checked("pole", "withdraw", "/h/clip")
        time.sleep(3)
        proxy.is_blocked = [False, False]
        time.sleep(65)
        site.wait_for_name("phone", "/h/other")
        with ControlClient("phone") as client:
            page = client.get_result("list_catalog", prefix="/h", kind=None, offset=0, limit=9)
        print("the phone lists", [stream["name"] for stream in page["streams"]])
        replies = {
            node: [express_interest(node, uri)[0] for uri in uris] for node in ("pole", "phone")
        }
        print(replies)
        return "data" in replies["phone"]


run_case(detect_fault)

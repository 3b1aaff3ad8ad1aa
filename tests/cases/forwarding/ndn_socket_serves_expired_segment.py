#!/usr/bin/python3 -B
"""A node serves a feed's expired segment to NDN clients, while it refuses it to all others.

Usage: SCRIPT CHECKOUT [--control]. In the control the feed is withdrawn and does not expire.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient, express_interest
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, create_layers

FEED_NAME = "/h/live/main"
RETENTION_S = 10


def is_segment_refused(node, versioned_name):
    with ControlClient(node) as client:
        reply, _ = client.call_method(
            "fetch_segment",
            name=versioned_name,
            segment=0,
            layer_count=1,
            is_playback=False,
            timeout=3,
        )
    return reply.get("error", {}).get("code") == "withdrawn"


def read_base_layer(node, versioned_name):
    """Returns the bytes that `node` serves of segment 0's base layer, and the reply that ended
    them."""
    payload = b""
    for chunk_index in range(1000):
        kind, value = express_interest(node, f"{versioned_name}/seq=0/0/seg={chunk_index}")
        if kind != "data":
            break
        payload += value[21]
    return payload, (kind, value)


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole"]) as site:
        site.link_nodes("camera", "pole")
        site.start_nodes()
        LiveFeed("camera", FEED_NAME, retention_s=None if is_control else RETENTION_S)
        versioned_name = site.wait_for_name("pole", FEED_NAME)["versioned_name"]
        expected_payload = create_layers(FEED_NAME, 0)[0]
        require_condition(
            read_base_layer("pole", versioned_name)[0] == expected_payload,
            "segment 0 before its expiry",
        )
        if is_control:
            site.run_checked("camera", "withdraw", FEED_NAME, "--key", "keys/camera.key")
        require_condition(
            wait_until(lambda: is_segment_refused("pole", versioned_name), 40, 1),
            "fetch_segment to refuse segment 0",
        )
        time.sleep(15)
        payload, last_reply = read_base_layer("pole", versioned_name)
        print(
            "15 s after fetch_segment began to answer `withdrawn`, the NDN socket served"
            f" {len(payload)} of {len(expected_payload)} bytes, then {last_reply}"
        )
        return bool(payload)


run_case(detect_fault)

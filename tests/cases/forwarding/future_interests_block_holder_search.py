#!/usr/bin/python3 -B
"""Interests for future live segments fill the search table, and video in custody gives `no_route`.

Three poles hold a clip whose publisher has left. Three NDN clients at another pole each keep 1,000
Interests (within a face's quota) outstanding for the next manifests of a live feed. That pole must
still fetch each segment of the clip.
Usage: SCRIPT CHECKOUT [--control]. In the control each client has 8 Interests outstanding.
"""

import contextlib
import threading
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient, NdnClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, publish_stream

CLIP_NAME, FEED_NAME = "/h/replay/goal", "/h/live/main"
SEGMENT_COUNT = 8
CLIENT_COUNT = 3


def discard_replies(client):
    with contextlib.suppress(OSError):
        while client.connection.recv(1 << 16):
            pass


def repeat_interests(node, versioned_name, segment_numbers):
    with contextlib.suppress(OSError), NdnClient(node, timeout_s=None) as client:
        threading.Thread(target=discard_replies, args=(client,), daemon=True).start()
        while True:
            for number in segment_numbers:
                client.send_interest(f"{versioned_name}/seq={number}")
            time.sleep(1)


def detect_fault(checkout, is_control):
    poles = [f"pole{index}" for index in range(5)]
    with ForwardingSite(
        checkout, ["camera", "camera-crew", *poles], dict.fromkeys(poles[3:], "custody_mb = 0")
    ) as site:
        for first, second in [
            ("camera", "pole0"),
            ("camera-crew", "pole0"),
            *zip(poles, poles[1:]),
        ]:
            site.link_nodes(first, second)
        site.start_nodes()
        publish_stream("camera-crew", CLIP_NAME, SEGMENT_COUNT)
        require_condition(
            wait_until(
                lambda: all(
                    site.get_status(pole)["custody_used_bytes"] > SEGMENT_COUNT * 750_000
                    for pole in poles[:3]
                ),
                40,
            ),
            "three poles to hold the clip",
        )
        site.stop_nodes("camera-crew")
        LiveFeed("camera", FEED_NAME)
        versioned_name = site.wait_for_name("pole4", FEED_NAME)["versioned_name"]
        time.sleep(12)
        window_size = 8 if is_control else 1000
        for index in range(CLIENT_COUNT):
            segment_numbers = range(index * window_size, (index + 1) * window_size)
            threading.Thread(
                target=repeat_interests,
                args=("pole4", versioned_name, segment_numbers),
                daemon=True,
            ).start()
        time.sleep(6)
        outcomes = []
        for number in range(SEGMENT_COUNT):
            with ControlClient("pole4") as client:
                reply, _ = client.call_method(
                    "fetch_segment",
                    name=CLIP_NAME,
                    segment=number,
                    layer_count=1,
                    is_playback=True,
                    timeout=10,
                )
            outcomes.append(reply.get("error", {}).get("code", "data"))
            time.sleep(1)
        print(f"fetches of the clip: {outcomes}\ndrops: {site.get_status('pole4')['drops']}")
        return set(outcomes) != {"data"}


run_case(detect_fault)

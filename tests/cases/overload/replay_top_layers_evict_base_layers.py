#!/usr/bin/python3 -B
"""The top layers of one replay evict a running feed's base layers from a relay's cache.

--control requests only the replay's base layer.
"""

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed, publish_stream

FEED_SEGMENT_COUNT = 8
CLIP_SEGMENT_COUNT = 24
VIEWER_COUNT = 12


def fetch_layer_count(node, stream, number, layer_count, timeout_s=5):
    with ControlClient(node) as client:
        return len(
            client.call_method(
                "fetch_segment",
                name=stream["name"],
                segment=number,
                layer_count=layer_count,
                is_playback=False,
                timeout=timeout_s,
            )[1]
        )


def detect_fault(checkout, is_control):
    with ForwardingSite(
        checkout, ["camera", "pole1", "pole2"], {"pole2": "cache_mb = 16\ncustody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole1")
        proxy = site.link_nodes("pole1", "pole2", delay_s=0)
        site.start_nodes()
        feed = LiveFeed("camera", "/h/live")
        publish_stream("camera", "/h/replay", CLIP_SEGMENT_COUNT)
        live, replay = (site.wait_for_name("pole2", name) for name in ("/h/live", "/h/replay"))
        require_condition(
            wait_until(lambda: len(feed.publication_times) >= FEED_SEGMENT_COUNT, 30),
            "the feed's segments",
        )
        for number in range(FEED_SEGMENT_COUNT):
            for _ in range(VIEWER_COUNT):
                require_condition(
                    fetch_layer_count("pole2", live, number, 1), f"feed segment {number}"
                )
        for number in range(CLIP_SEGMENT_COUNT):
            for _ in range(VIEWER_COUNT):
                require_condition(
                    fetch_layer_count("pole2", replay, number, 1 if is_control else 4),
                    f"replay segment {number}",
                )
        proxy.is_blocked = [True, True]  # From here on, only the cache can answer.
        base_count = sum(
            fetch_layer_count("pole2", live, number, 1, 0.2) for number in range(FEED_SEGMENT_COUNT)
        )
        top_count = sum(
            fetch_layer_count("pole2", replay, number, 4, 0.2) == 4
            for number in range(CLIP_SEGMENT_COUNT)
        )
        print(
            f"cached: {base_count} of {FEED_SEGMENT_COUNT} base layers of the feed, "
            f"{top_count} of {CLIP_SEGMENT_COUNT} top layers of the replay"
        )
        return base_count != FEED_SEGMENT_COUNT


run_case(detect_fault)

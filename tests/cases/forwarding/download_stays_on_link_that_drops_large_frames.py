#!/usr/bin/python3 -B
"""A pole that has a clip's base layers never leaves a link that drops its enhancement layers.

pole3 reaches the clip through pole1 or pole2. The link in use begins to drop datagrams over 1,200
bytes. A download must get all layers within 30 s by the other path.
Usage: SCRIPT CHECKOUT [--control]. In the control the link drops all datagrams.
"""

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import LAYER_KBPS, ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

CLIP_NAME = "/h/clip"
SEGMENT_COUNT = 3


def detect_fault(checkout, is_control):
    relays = ["pole1", "pole2"]
    with ForwardingSite(
        checkout, ["camera", "pole0", *relays, "pole3"], {"pole3": "custody_mb = 0"}
    ) as site:
        site.link_nodes("camera", "pole0")
        links = []
        for relay in relays:
            site.link_nodes("pole0", relay)
            links.append(site.link_nodes(relay, "pole3", delay_s=0))
        site.start_nodes()
        publish_stream("camera", CLIP_NAME, SEGMENT_COUNT)
        site.wait_for_name("pole3", CLIP_NAME)

        def has_fetched_layers(layer_count):
            with ControlClient("pole3") as client:
                for number in range(SEGMENT_COUNT):
                    _, layers = client.call_method(
                        "fetch_segment",
                        name=CLIP_NAME,
                        segment=number,
                        layer_count=layer_count,
                        is_playback=False,
                        timeout=10,
                    )
                    if len(layers) < layer_count:
                        return False
            return True

        start_byte_counts = {link: link.byte_counts[0] for link in links}
        require_condition(wait_until(lambda: has_fetched_layers(1), 15), "the base layers")
        used_link = max(links, key=lambda link: link.byte_counts[0] - start_byte_counts[link])
        used_link.max_datagram_size = 0 if is_control else 1200
        return not wait_until(lambda: has_fetched_layers(len(LAYER_KBPS)), 30)


run_case(detect_fault)

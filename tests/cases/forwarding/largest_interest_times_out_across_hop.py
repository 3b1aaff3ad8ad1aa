#!/usr/bin/python3 -B
"""NDN2: an Interest of the documented maximum, 8,800 bytes, never crosses a hop, and gets no Nack.

Expected: it reaches the stock producer. Control: 8,700 bytes.
"""

import os

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import NdnClient
from harness.sites.forwarding import ForwardingSite
from harness.tlv import encode_element, encode_name

PREFIX = "/h/timetable"


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole1", "pole2"]) as site:
        site.link_nodes("camera", "pole1")
        site.link_nodes("pole1", "pole2")
        site.start_nodes()
        site.run_checked("camera", "announce", PREFIX, "--key", "keys/camera.key")
        site.wait_for_name("pole2", PREFIX)
        require_condition(
            wait_until(lambda: site.has_route("pole2", "camera"), 15),
            "a route to the producer's node",
        )
        with NdnClient("camera") as producer, NdnClient("pole2") as consumer:
            producer.register_prefix(PREFIX)
            packet_size = 8700 if is_control else 8800
            packets = (
                encode_element(
                    5, encode_name(f"{PREFIX}/{'n' * size}") + encode_element(10, os.urandom(4))
                )
                for size in range(packet_size - 100, packet_size)
            )
            packet = next(packet for packet in packets if len(packet) >= packet_size)
            require_condition(len(packet) == packet_size, f"an Interest of {packet_size} bytes")
            consumer.connection.sendall(packet)
            try:
                return next(producer.elements)[0] != 5
            except TimeoutError:
                print(
                    "the consumer got:",
                    consumer.read_reply(),
                    [site.get_status(node)["counters"] for node in site.nodes],
                )
                return True


run_case(detect_fault)

#!/usr/bin/python3 -B
"""One client's Interest with HopLimit 1 ends another client's pending Interest with Nack NoRoute.

A stock producer two hops away answers after 1 s. The first consumer sets no HopLimit and must get
the Data. Needs the `openssl` command.
Usage: SCRIPT CHECKOUT [--control]. In the control the second consumer has HopLimit 32.
"""

import base64
import io
import os
import time

from harness.case import require_condition, run_case, wait_until
from harness.credentials import sign_data
from harness.local_clients import NdnClient
from harness.sites.forwarding import ForwardingSite
from harness.tlv import encode_element, encode_name, read_elements

PREFIX = "/h/timetable"
DATA_NAME = f"{PREFIX}/today"


def list_elements(data):
    return list(read_elements(io.BytesIO(data)))


def create_data(uri, content):
    certificate = list_elements(base64.b64decode(open("keys/camera.cert").read()))[0][1]
    key_name = b"".join(
        encode_element(*part) for part in list_elements(list_elements(certificate)[0][1])[:-2]
    )
    signed_bytes = (
        encode_name(uri)
        + encode_element(21, content)
        + encode_element(
            22, encode_element(27, b"\3") + encode_element(28, encode_element(7, key_name))
        )
    )
    return sign_data(signed_bytes, "keys/camera.key")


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
        with NdnClient("camera") as producer, NdnClient("pole2") as first, NdnClient(
            "pole2"
        ) as second:
            producer.register_prefix(PREFIX)
            first.send_interest(DATA_NAME)
            require_condition(
                next(producer.elements)[0] == 5, "the first Interest to reach the producer"
            )
            time.sleep(0.5)
            second.connection.sendall(
                encode_element(
                    5,
                    encode_name(DATA_NAME)
                    + encode_element(10, os.urandom(4))
                    + encode_element(34, bytes([32 if is_control else 1])),
                )
            )
            time.sleep(0.5)
            producer.connection.sendall(create_data(DATA_NAME, b"21:30"))
            kind, value = first.read_reply()
            print(f"the first consumer got: {kind} {value[21] if kind == 'data' else value}")
            return kind != "data"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""B3, CUS1, CUS5: a camera with a full disk makes the acknowledged past of its running feed
unfetchable.
The feed is published through the control socket with large base layers, so that its first
segments leave the camera's cache sooner. Expected: a pole that is not next to a custodian
fetches them.
--control gives the camera's disk room.
"""
import itertools
import socket

import json
import os
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.custody import CustodySite

LINKS = [*itertools.combinations(["cam", "p1", "p2", "p3", "p4"], 2), ("p4", "p5")]
DESCRIPTION = dict(
    name="/h/live",
    version=0,
    revision=0,
    kind="live",
    title="",
    origin="0" * 16,
    layer_kbps=[300, 450, 750, 1500],
    segment_count=None,
    duration=0,
    published_at=0,
    retain_until=None,
    media_parameters=[1, 4] + [0, 64] * 8 + [0],
    cut=None,
)


def encode_element(element_type, value):
    size = len(value)
    if size < 253:
        return bytes([element_type, size]) + value
    return (
        bytes([element_type, 253 + (size > 65535)])
        + size.to_bytes(4 if size > 65535 else 2, "big")
        + value
    )


def call_method(connection, method, attachments=(), **parameters):
    body = encode_element(129, json.dumps({"protocol": 1, "method": method, **parameters}).encode())
    connection.sendall(
        encode_element(128, body + b"".join(encode_element(130, item) for item in attachments))
    )
    reply = connection.recv(4096)
    require_condition(b'"result"' in reply, f"a result of {method}; got {reply}")


def append_segments(connection, segment_count):
    for _ in range(segment_count):
        call_method(
            connection, "append_segment", [os.urandom(size) for size in (250_000, 2000, 2000, 2000)]
        )
        time.sleep(2)


def detect_fault(checkout, is_control):
    with CustodySite(
        checkout, ["cam", "p1", "p2", "p3", "p4", "p5"], LINKS, {"cam": "cache_mb=6"}
    ) as site, socket.socket(socket.AF_UNIX) as connection:
        site.mount_tmpfs("cam", 200 if is_control else 20)
        site.start_nodes("cam", "p1", "p2", "p3")
        connection.settimeout(20)
        connection.connect("cam.sock")
        call_method(connection, "start_publication", description=DESCRIPTION, retention=None)
        append_segments(connection, 3)
        require_condition(
            wait_until(
                lambda: site.list_named_publications("cam")[0]["fully_acknowledged_count"] == 3, 20
            ),
            "three poles acknowledge the first segments",
        )
        expected_digests = require_condition(
            site.fetch_digests("p1", "/h/live", "--duration", "6"), "p1 fetches them"
        )
        site.start_nodes("p4", "p5")
        append_segments(connection, 45)
        return site.fetch_digests("p5", "/h/live", "--duration", "6") != expected_digests


run_case(detect_fault)

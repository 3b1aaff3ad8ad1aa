#!/usr/bin/python3 -B
"""B3, CUS1, CUS5: a camera with a full disk makes the acknowledged past of its running feed
unfetchable.
The feed is published through the control socket with large base layers, so that its first
segments leave the camera's cache sooner. Expected: a pole that is not next to a custodian
fetches them.
--control gives the camera's disk room.
"""
import itertools

import os
import time

from harness.case import require_condition, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite

LINKS = [*itertools.combinations(["cam", "p1", "p2", "p3", "p4"], 2), ("p4", "p5")]


def append_segments(client, segment_count):
    for _ in range(segment_count):
        client.get_result(
            "append_segment", [os.urandom(size) for size in (250_000, 2000, 2000, 2000)]
        )
        time.sleep(2)


def detect_fault(checkout, is_control):
    with CustodySite(
        checkout, ["cam", "p1", "p2", "p3", "p4", "p5"], LINKS, {"cam": "cache_mb=6"}
    ) as site:
        mount_tmpfs("cam", 200 if is_control else 20)
        site.start_nodes("cam", "p1", "p2", "p3")
        client = site.connect_client("cam", timeout_s=20)
        client.start_publication("/h/live", "live", media_parameters=[1, 4] + [0, 64] * 8 + [0])
        append_segments(client, 3)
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
        append_segments(client, 45)
        return site.fetch_digests("p5", "/h/live", "--duration", "6") != expected_digests


run_case(detect_fault)

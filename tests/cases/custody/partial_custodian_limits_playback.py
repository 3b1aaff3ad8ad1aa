#!/usr/bin/python3 -B
"""GW4, B9: a pole that filled up during a hand-over limits playback to its own layers, on an
idle site.

p1 has room for only the lower layers; p2 to p4 have all four. The publisher has left. Expected:
playback on p0, a neighbour of p1, gets four layers. --control gives p1 no room.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.custody import LAYER_COUNT, CustodySite
from harness.video import create_centred_video

SEGMENT_COUNT = 10


def detect_fault(checkout, is_control):
    links = [("crew", "p1"), ("p0", "p1"), ("p1", "p2"), ("p2", "p3"), ("p3", "p4")]
    settings = {"p0": "custody_mb=0", "p1": f"custody_mb={0 if is_control else 2}"}
    with CustodySite(checkout, ["crew", "p0", "p1", "p2", "p3", "p4"], links, settings) as site:
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 2 * SEGMENT_COUNT, amplitude=128, size=192),
        )
        name = site.list_named_publications("crew")[0]["stream"]["versioned_name"]
        # The restart empties the caches.
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        site.start_nodes(*site.nodes[1:])
        time.sleep(5)
        layer_counts = []
        for segment in range(SEGMENT_COUNT):
            response = site.fetch_path("p0", f"/hls{name}/{segment}.m4s", timeout_s=15)
            require_condition(response.status == 200, f"segment {segment}: {response.status}")
            layer_counts.append(int(response.headers["Ridgecast-Layers"]))
            time.sleep(2)
        log_event("layers of each segment:", layer_counts)
        require_condition(site.fetch_digests("p0", name), "get --raw saves all layers")
        return min(layer_counts[1:]) < LAYER_COUNT


run_case(detect_fault)

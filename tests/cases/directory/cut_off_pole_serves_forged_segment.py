#!/usr/bin/python3 -B
"""A cut-off pole takes other bytes for a kept version, and serves them after it rejoins.

Expected: p4 serves the camera's segment 0. --control leaves out the forgery.
"""
import shutil
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
LINKS = [("crew", "p1"), ("p1", "p2"), ("p2", "p3"), ("p3", "p4"), ("p4", "thief")]


def fetch_layers(node, stream):
    options = {"segment": 0, "layer_count": 1, "is_playback": False, "timeout": 5}
    with ControlClient(node) as client:
        return client.call_method("fetch_segment", name=stream["versioned_name"], **options)[1]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "thief", "p1", "p2", "p3", "p4"], LINKS) as site:
        for suffix in ("key", "cert"):
            shutil.copy(f"keys/crew.{suffix}", f"keys/thief.{suffix}")
        site.partition_nodes("thief", "p4")
        site.start_nodes()
        camera = site.start_feed("crew", NAME)
        stream = site.wait_for_acknowledgements("crew", NAME, 2)["stream"]
        camera.terminate()
        camera.wait()
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        time.sleep(3)
        site.run_checked("p3", "revoke", "keys/crew.cert", "--keep-before", "now")
        expected_layers = require_condition(fetch_layers("p3", stream), "the feed is not kept")
        if not is_control:
            with ControlClient("thief") as client:
                description = {**stream, "segment_count": 1, "duration": 2}
                client.call_method(
                    "finish_interrupted_feed", description=description, acknowledged_count=0
                )
                layers = [b"forged" * 100] * len(stream["layer_kbps"])
                client.call_method("resend_segment", layers, id=stream["id"], segment=0)
                require_condition(wait_until(lambda: fetch_layers("p4", stream)), "no forgery")
        site.stop_nodes("thief")
        site.heal_partitions()
        if wait_until(lambda: fetch_layers("p4", stream) == expected_layers, 20):
            return []
        return ["p4 does not serve the camera's segment"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A phone that knows of a revocation must not accept other bytes for a version that was kept.

Trigger: with the stolen key, the thief signs another segment 0 of a kept feed. The phone leaves its
pole's range and meets the thief's phone. Control: it stays with its pole.
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
POLES = ["p1", "p2", "p3"]
LINKS = [("crew", "p1"), ("p1", "p2"), ("p2", "p3"), ("p3", "v1"), ("v1", "v2")]
# p4 never hears of the revocation.
LINKS += [("thief", "p4"), ("p4", "v2")]
FORGED_PAYLOAD = b"forged" * 100


def fetch_base_layer(node, versioned_name):
    with ControlClient(node) as client:
        _, layers = client.call_method(
            "fetch_segment",
            name=versioned_name,
            segment=0,
            layer_count=1,
            is_playback=False,
            timeout=5,
        )
    return layers[0] if layers else None


def forge_segment(stream):
    """Makes the thief's daemon, which has the stolen key, sign segment 0 of `stream`."""
    with ControlClient("thief") as client:
        description = {**stream, "segment_count": 1, "duration": 2}
        reply, _ = client.call_method(
            "finish_interrupted_feed", description=description, acknowledged_count=0
        )
        require_condition("result" in reply, reply)
        layers = [FORGED_PAYLOAD] * len(stream["layer_kbps"])
        reply, _ = client.call_method("resend_segment", layers, id=stream["id"], segment=0)
        require_condition("result" in reply, reply)
        require_condition(
            wait_until(
                lambda: fetch_base_layer("v2", stream["versioned_name"]) == FORGED_PAYLOAD, 40
            ),
            "the thief's phone lacks the forged segment",
        )


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "thief", *POLES, "p4", "v1", "v2"], LINKS) as site:
        for suffix in ("key", "cert"):
            with open(f"keys/crew.{suffix}") as source, open(f"keys/thief.{suffix}", "w") as target:
                target.write(source.read())
        site.partition_nodes("thief", "p4", "v2")
        site.start_nodes()
        camera = site.start_feed("crew", NAME)
        stream = site.wait_for_acknowledgements("crew", NAME, 2)["stream"]
        versioned_name = stream["versioned_name"]
        camera.terminate()
        camera.wait()
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        time.sleep(3)
        site.run_checked("p3", "revoke", "keys/crew.cert", "--keep-before", "now")
        expected_layer = require_condition(fetch_base_layer("p3", versioned_name), "not kept")
        forge_segment(stream)
        require_condition(
            wait_until(
                lambda: "result"
                in site.get_reply("v1", "resolve_name", name=versioned_name, timeout=5)
            ),
            "v1 cannot resolve the feed",
        )
        site.heal_partitions()
        site.partition_nodes("thief", "p4")
        if not is_control:
            site.partition_nodes("v1", "v2")
        layer = wait_until(lambda: fetch_base_layer("v1", versioned_name), 40)
        if layer == FORGED_PAYLOAD:
            return ["v1 has accepted the forged segment"]
        site.heal_partitions()
        site.partition_nodes("thief", "p4")
        if wait_until(lambda: fetch_base_layer("v1", versioned_name), 40) != expected_layer:
            return ["v1 does not get the kept segment from its pole"]
        return []


run_case(detect_fault)

"""Publishes seeded random layers through the control socket, with no encoder."""

import contextlib
import itertools
import random
import threading
import time

from .case import wait_for_condition
from .local_clients import LAYER_KBPS, ControlClient


def create_layers(seed, segment_number, layer_kbps=LAYER_KBPS):
    """Returns deterministic payloads with the nominal size of each layer."""
    generator = random.Random(f"{seed}/{segment_number}")
    return [generator.randbytes(kbps * 250) for kbps in layer_kbps]


def publish_stream(node, name, segment_count, kind="clip", layer_kbps=LAYER_KBPS, retention_s=None):
    """Publishes create_layers(name, n) as segment n, ends the stream and returns its record."""
    with ControlClient(node) as client:
        client.start_publication(name, kind, layer_kbps, retention_s)
        for number in range(segment_count):
            client.get_result("append_segment", create_layers(name, number, layer_kbps))
        client.get_result("finish_publication", duration=2 * segment_count)
        return wait_for_condition(
            lambda: client.get_result("get_publication_status")["stream"],
            15,
            f"a record of {name}",
        )


class LiveFeed(threading.Thread):
    """Appends create_layers(name, n) to a live feed every 2 s."""

    def __init__(self, node, name, layer_kbps=LAYER_KBPS, retention_s=None):
        super().__init__(daemon=True)
        self.stream_name, self.layer_kbps = name, layer_kbps
        self.client = ControlClient(node, timeout_s=None)
        self.client.start_publication(name, "live", layer_kbps, retention_s)
        self.publication_times = []
        self.stop_event = threading.Event()
        self.start()

    def run(self):
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                if self.stop_event.wait(max(start_time + 2 * number - time.monotonic(), 0)):
                    self.client.call_method("finish_publication", duration=2 * number)
                    return
                self.client.call_method(
                    "append_segment", create_layers(self.stream_name, number, self.layer_kbps)
                )
                self.publication_times.append(time.monotonic())

    def finish_feed(self):
        self.stop_event.set()
        self.join()

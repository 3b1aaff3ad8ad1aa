"""A site for the inputs and outputs of `publish`, `get` and `export`."""

import random

from ..site import Site
from ..video import read_frame_numbers

# For a `publish` that listens for SRT or RTMP.
INGEST_PORT = 9000


class PublishingSite(Site):
    has_gateways = False

    def __init__(self, checkout, nodes=("camera", "p1", "p2", "p3"), links=None, settings=None):
        super().__init__(checkout, nodes, links, settings)

    def export_frame_numbers(self, node, name):
        path = f"export-{random.getrandbits(48)}.mkv"
        self.run_checked(node, "get", name, "--copy", "-o", path)
        return read_frame_numbers(path)

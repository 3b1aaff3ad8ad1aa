"""Starts the source and the forwarders under test, and reads their resource use."""

import re
import sys
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from mesh import Node, Site
from programs import BIN

BENCH_BIN = BIN.parent / "bench-bin"
UNLIMITED_MBPS = 100_000
TABLE_LIMITS = {"cache_mb": 512, "pending_limit": 1_000_000}


@dataclass
class Forwarder:
    process_id: int
    client_socket: Path

    def read_cpu_seconds(self) -> float:
        paths = Path(f"/proc/{self.process_id}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def read_rss_bytes(self) -> int:
        text = Path(f"/proc/{self.process_id}/smaps_rollup").read_text()
        return 1024 * int(re.findall(r"Rss: +(\d+)", text)[0])


def to_forwarder(node: Node, client_node: Node) -> Forwarder:
    """The load enters at `client_node`, and `node` is measured."""
    assert node.process
    return Forwarder(node.process.pid, client_node.ndn_socket)


def start_source(source: Node, segment_count: int, layer_sizes: list[int]) -> None:
    arguments = [source.write_config(), source.site.directory / "packets", segment_count]
    source.start(BENCH_BIN / "forwarding_source", *arguments, *layer_sizes)
    source.get_status()  # The source replies once it has published the feed.


def insert_lossy_link(site: Site, loss: float, first: str, second: str) -> tuple[str, str]:
    """Returns the addresses that `first` and `second` use for each other."""
    if loss == 0:
        return second, first
    fronts = site.allocate_address(), site.allocate_address()
    script = Path(__file__).with_name("lossy_link.py")
    site.start_process(sys.executable, script, loss, fronts[0], first, fronts[1], second)
    return fronts


def add_poles(source: Node, hop_count: int, loss: float = 0) -> list[Node]:
    site = source.site
    poles = [site.add_pole(**TABLE_LIMITS) for _ in range(hop_count)]
    for pair in pairwise([source, *poles]):
        site.link_nodes(*pair, mbps=UNLIMITED_MBPS)
        first, second = (node.config["tunnels"][-1] for node in pair)
        first["remote"], second["remote"] = insert_lossy_link(
            site, loss, first["listen"], second["listen"]
        )
    return poles

"""Measures the daemon's forwarding cost and memory, alternately with other NDN forwarders."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from forwarders import (
    BENCH_BIN,
    TABLE_LIMITS,
    Forwarder,
    add_poles,
    start_source,
    to_forwarder,
)
from mesh import SITE_PREFIX, Node, Site
from peers import start_peer_chain
from programs import run_program

SEGMENT_COUNT = 150
LAYER_SIZES = [75_000, 112_500, 187_500, 375_000]
LARGE_CACHE_MB = 150
SMALL_CACHE_MB = 32
PENDING_COUNT = 30_000
IDLE_SECONDS = 10
HOP_COUNT = 5
LOSS = 0.4
LOSSY_SEGMENT_COUNT = 9
LOSSY_SEGMENT_SIZE = 250_000

Figures = Iterator[tuple[str, float]]


def fetch_part(
    site: Site, socket: Path, part_count: int = 1, part_index: int = 0, mode: str = "fetch"
) -> list[float]:
    """Fetches one of the feed's equal parts. Returns the packet count and the seconds."""
    command = [BENCH_BIN / "forwarding_load", mode, socket, site.directory / "packets"]
    return [float(word) for word in run_program(*command, part_count, part_index).stdout.split()]


def measure_packet_rate(site: Site, forwarder: Forwarder, **options: Any) -> float:
    start_seconds = forwarder.read_cpu_seconds()
    packet_count, _ = fetch_part(site, forwarder.client_socket, **options)
    return packet_count / (forwarder.read_cpu_seconds() - start_seconds)


def start_forwarder(
    source: Node, peer: Path | None, segment_count: int, cache_mb: int = LARGE_CACHE_MB
) -> Forwarder:
    if peer:
        forwarder = start_peer_chain(source, peer, cache_mb)
        start_source(source, segment_count, LAYER_SIZES)
        return forwarder
    [pole] = add_poles(source, 1)
    pole.config["cache_mb"] = cache_mb
    pole.enable_gateway()
    start_source(source, segment_count, LAYER_SIZES)
    source.site.start()
    return to_forwarder(pole, pole)


def measure_full_cache(source: Node, peer: Path | None = None) -> Figures:
    forwarder = start_forwarder(source, peer, SEGMENT_COUNT, SMALL_CACHE_MB)
    fetch_part(source.site, forwarder.client_socket, part_count=2, part_index=0)
    rate = measure_packet_rate(source.site, forwarder, part_count=2, part_index=1)
    yield "Data per CPU-second, Interest, miss, full cache", rate


def measure_interests(source: Node, peer: Path | None = None) -> Figures:
    forwarder = start_forwarder(source, peer, SEGMENT_COUNT)
    start_bytes = forwarder.read_rss_bytes()
    yield "Data per CPU-second, Interest, miss, empty cache", measure_packet_rate(
        source.site, forwarder
    )
    yield "Data per CPU-second, Interest, hit", measure_packet_rate(source.site, forwarder)
    rate = measure_packet_rate(source.site, forwarder, mode="shuffle")
    yield "Data per CPU-second, Interest, hit, shuffled", rate
    feed_bytes = (source.site.directory / "packets").stat().st_size
    yield "RSS for each cached byte", (forwarder.read_rss_bytes() - start_bytes) / feed_bytes


def measure_block_requests(source: Node) -> Figures:
    pole, client_pole = add_poles(source, 2)
    start_source(source, SEGMENT_COUNT, LAYER_SIZES)
    for outcome in ["miss", "hit"]:
        source.site.start()
        rate = measure_packet_rate(source.site, to_forwarder(pole, client_pole))
        yield f"Data per CPU-second, block request, {outcome}", rate
        client_pole.stop()


def measure_memory(source: Node, peer: Path | None = None) -> Figures:
    forwarder = start_forwarder(source, peer, segment_count=1)
    time.sleep(IDLE_SECONDS)
    yield "idle RSS, MB", forwarder.read_rss_bytes() / 1e6
    fetch_part(source.site, forwarder.client_socket)
    start_bytes = forwarder.read_rss_bytes()
    arguments = ["pend", forwarder.client_socket, f"{SITE_PREFIX}/feed/v=1/seq=1/0", PENDING_COUNT]
    load = source.site.start_process(
        BENCH_BIN / "forwarding_load", *arguments, stdout=subprocess.PIPE
    )
    assert load.stdout and int(load.stdout.readline()) == 0, "some Interests were refused"
    yield "RSS for each pending Interest", (
        forwarder.read_rss_bytes() - start_bytes
    ) / PENDING_COUNT


def measure_lossy_chain(source: Node, peer: Path | None = None) -> Figures:
    if peer:
        socket = start_peer_chain(source, peer, LARGE_CACHE_MB, HOP_COUNT, LOSS).client_socket
    else:
        socket = add_poles(source, HOP_COUNT, LOSS)[-1].ndn_socket
    start_source(source, LOSSY_SEGMENT_COUNT, [LOSSY_SEGMENT_SIZE])
    source.site.start()
    # In reverse order, no forwarder can fetch a segment ahead of its timing.
    seconds = [
        fetch_part(source.site, socket, LOSSY_SEGMENT_COUNT, index)[1]
        for index in reversed(range(LOSSY_SEGMENT_COUNT))
    ]
    yield "seconds over five lossy hops, median segment", statistics.median(seconds)
    yield "seconds over five lossy hops, slowest segment", max(seconds)


def measure_roofline(_source: Node) -> Figures:
    output = run_program(BENCH_BIN / "forwarding_roofline", "--benchmark_format=json").stdout
    for result in json.loads(output)["benchmarks"]:
        yield f"roofline, ns to {result['name'].replace('_', ' ')}", result["cpu_time"]


SHARED_CASES = {
    "interests": measure_interests,
    "evictions": measure_full_cache,
    "memory": measure_memory,
    "chain": measure_lossy_chain,
}
CASES: dict[str, Callable[[Node], Figures]] = {
    "roofline": measure_roofline,
    "blocks": measure_block_requests,
}
CASES.update(SHARED_CASES)
PEER_PROGRAMS = {"NFD": "nfd", "ndnd": "yanfd"}


def run_case(measure: Callable[[Node], Figures]) -> Figures:
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        yield from measure(site.add_publisher(SITE_PREFIX, **TABLE_LIMITS))


def format_values(values: list[float]) -> str:
    if not values:
        return ""
    style = ",.0f" if max(values) >= 50 else ".2f"
    return f"{statistics.median(values):{style}} ({min(values):{style}} to {max(values):{style}})"


def list_subjects(case: str, peers: dict[str, Path]) -> dict[str, Callable[[Node], Figures]]:
    subjects = {"Ridgecast": CASES[case]}
    for name, program in peers.items():
        # ndnd has no link reliability, so it cannot cross the lossy chain.
        if case in SHARED_CASES and (case, name) != ("chain", "ndnd"):
            subjects[name] = partial(SHARED_CASES[case], peer=program)
    return subjects


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/forwarding/run", description=__doc__)
    parser.add_argument(
        "--nfd", type=Path, help="absolute directory of nfd, nfdc and, optionally, ndnd's yanfd"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    options = parser.parse_args()
    peers = {
        name: options.nfd / program
        for name, program in PEER_PROGRAMS.items()
        if options.nfd and (name == "NFD" or (options.nfd / program).exists())
    }
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for case in list(options.cases) * options.runs:
        for subject, measure in list_subjects(case, peers).items():
            for figure, value in run_case(measure):
                print(f"{subject}: {figure}: {value:,.2f}", file=sys.stderr)
                results[figure][subject].append(value)
    subjects = ["Ridgecast", *peers]
    rows = [["median (range)", *subjects], ["---"] * (1 + len(subjects))]
    for figure, values in results.items():
        rows.append([figure, *(format_values(values[subject]) for subject in subjects)])
    for row in rows:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()

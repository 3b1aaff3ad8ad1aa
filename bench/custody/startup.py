#!/usr/bin/python3
"""Measures how soon a real ridgecastd with a full store plays a feed, and answers for its store.

The site is a chain: a camera, three poles, the full pole, and a pole that only it can reach.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import urllib.error
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from disk_faults import attach_slow_card  # noqa: E402
from gateway_site import FEED, GatewaySite, fetch_url  # noqa: E402
from mesh import Node, Site  # noqa: E402
from programs import BIN  # noqa: E402

FILL_STORE = Path(__file__).resolve().parents[2] / "build/bench-bin/fill_store"


def evict_page_cache(pole: Node) -> None:
    for path in (pole.directory / "data").glob("store.db*"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_served(url: str) -> bool:
    try:
        return fetch_url(url).status == 200
    except (urllib.error.URLError, ConnectionError):
        return False


def measure_start(pole: Node, segment_urls: dict[str, str]) -> str:
    """Starts `pole` with a cold page cache, and returns the time until each URL is served."""

    def measure_wait(is_done: Callable[[], bool]) -> float:
        while not is_done():
            assert time.monotonic() < start_time + 60, "timeout after 60 s"
            time.sleep(0.01)
        return time.monotonic() - start_time

    evict_page_cache(pole)
    start_time = time.monotonic()
    pole.start_process()
    own_url, remote_url = segment_urls["serves"], segment_urls["forwards"]

    def measure_forwarding() -> float:
        # An earlier request would fail, and its retry delay would be measured.
        measure_wait(lambda: is_served(own_url))
        return measure_wait(lambda: is_served(remote_url))

    with ThreadPoolExecutor() as pool:
        waits = {
            "serves a feed": pool.submit(measure_wait, lambda: is_served(own_url)),
            "forwards it": pool.submit(measure_forwarding),
            "answers for its store": pool.submit(measure_wait, pole.is_listening),
        }
        return ", ".join(f"{label} after {wait.result():.2f} s" for label, wait in waits.items())


def run_benchmark(site: Site, options: argparse.Namespace) -> None:
    festival = GatewaySite(site)
    site.stop()
    full, last = site.add_pole(), site.add_pole()
    site.link_nodes(festival.gateway, full, last)
    urls = {"serves": full.enable_gateway(), "forwards": last.enable_gateway()}
    key_path = site.issue_key("publisher", "crew", "/hartwell/replay")
    arguments = [full.write_config(), key_path, options.clips, "--segments", options.segments]
    arguments += ["--size-divisor", options.size_divisor]
    subprocess.run([str(FILL_STORE), *map(str, arguments)], check=True)
    site.start()
    festival.start_camera()
    festival.wait_for_segments(1)
    version = festival.describe_stream(FEED)["versioned_name"]
    print(f"{BIN}: {options.clips * options.segments} segments")
    for mb_per_second in (0, 15) * 3:
        full.kill()
        time.sleep(4)
        number = festival.describe_stream(FEED)["published_segment_count"] - 1
        segment_urls = {
            label: f"{url}/hls{version}/{number - index}.m4s"
            for index, (label, url) in enumerate(urls.items())
        }
        if mb_per_second:
            attach_slow_card(full, mb_per_second)
        else:
            full.command_prefix = []
        disk = f"card of {mb_per_second} MB/s" if mb_per_second else "this disk"
        print(f"{disk}: {measure_start(full, segment_urls)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clips", type=int, default=147)
    parser.add_argument("--segments", type=int, default=100, help="in each clip")
    parser.add_argument(
        "--size-divisor", type=int, default=12, help="with 1, a segment takes 0.8 MB in $TMPDIR"
    )
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        run_benchmark(site, parser.parse_args())


if __name__ == "__main__":
    main()

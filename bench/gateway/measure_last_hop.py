#!/usr/bin/python3
"""Measures a real pole with a crowd behind a limited link, and a browser that changes poles."""

import argparse
import json
import random
import re
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from access_site import (  # noqa: E402
    GATEWAY_URL,
    TCP_PAYLOAD_RATIO,
    AccessSite,
    ViewerResult,
    roam_between_poles,
    wait_for_crowd,
)
from browser import BATTERY_SAVER_SCRIPT, open_page  # noqa: E402
from gateway_site import FEED  # noqa: E402
from mesh import Node, Site  # noqa: E402
from video import create_noise  # noqa: E402

ARRIVAL_PERIOD_S = 20
CROWD_DURATION_S = 120
CPU_SAMPLE_PERIOD_S = 4
MOVE_COUNT = 20


def read_process_file(node: Node, name: str) -> str:
    assert node.process
    return Path(f"/proc/{node.process.pid}/{name}").read_text()


def measure_cpu_percentages(node: Node) -> list[float]:
    """Returns the load of `node` on one core, for each sample period of the crowd's duration."""
    samples_s = []
    for index in range(CROWD_DURATION_S // CPU_SAMPLE_PERIOD_S + 1):
        time.sleep(CPU_SAMPLE_PERIOD_S if index > 0 else 0)
        samples_s.append(node.read_cpu_seconds())
    return [100 * (end - start) / CPU_SAMPLE_PERIOD_S for start, end in pairwise(samples_s)]


def list_lowest_buffers(results: list[ViewerResult]) -> list[float]:
    """Returns the 1st percentile of the buffer at a segment's arrival, for each arrival period."""
    buffers_s = defaultdict(list)
    for result in results:
        # The first two segments only fill the buffer.
        for segment in result.segments[2:]:
            buffers_s[segment["time_s"] // ARRIVAL_PERIOD_S].append(segment["buffer_s"])
    periods = [buffers_s[index] for index in range(CROWD_DURATION_S // ARRIVAL_PERIOD_S)]
    return [statistics.quantiles(period, n=100)[0] for period in periods]


def measure_crowd(site: Site, arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    festival = AccessSite(site, arguments.link_mbps)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    with ExitStack() as stack:
        pages = [
            stack.enter_context(open_page(command_prefix=festival.add_phone().command_prefix))
            for _ in range(3)
        ]
        arrival_times_s = [generator.uniform(0, ARRIVAL_PERIOD_S) for _ in range(arguments.clients)]
        crowd = festival.start_crowd(FEED, arrival_times_s, CROWD_DURATION_S, [arguments.client])
        executor = stack.enter_context(ThreadPoolExecutor())
        cpu_measurement = executor.submit(measure_cpu_percentages, festival.poles[0])
        for page in pages:
            time.sleep(2)
            page.load_url(GATEWAY_URL)
            page.click_element(".stages .card")
        results = wait_for_crowd(crowd)
        for page in pages:
            print("Chromium:", page.get_recording())
        sizes = [item["size"] for item in pages[0].get_channel_log() if item.get("layers") == 1]
    if arguments.timelines:
        arguments.timelines.write_text(json.dumps([asdict(result) for result in results]))
    base_kbps = statistics.mean(sizes) * 8 / 2 / 1000
    capacity = 1000 * arguments.link_mbps * TCP_PAYLOAD_RATIO / base_kbps
    admitted = [result for result in results if result.is_admitted()]
    playing = [result for result in results if result.startup_s is not None]
    frozen = [result for result in playing if result.frozen_s > 0.01 * result.watched_s]
    print(f"the link carries {capacity:.0f} base layers of {base_kbps:.0f} kbps")
    print(f"{len(playing)} of {len(results)} clients play, {len(admitted)} without a refusal")
    print(f"admitted_good_ratio {statistics.mean(result.is_good() for result in admitted):.4f}")
    print(
        f"{len(frozen)} frozen for over 1%,",
        f"{sum(not result.has_started_in_time() for result in admitted)} started after 2 s,",
        f"longest delay {max(result.max_delay_s for result in admitted):.1f} s",
    )
    if arguments.client == "page":
        print("lowest buffer in each 20 s:", *(f"{x:.1f}" for x in list_lowest_buffers(admitted)))
    print(f"longest stall of a client: {max(result.max_timer_lag_s for result in results):.2f} s")
    percentages = cpu_measurement.result()
    print(f"CPU: mean {statistics.mean(percentages):.1f}%, peak {max(percentages):.1f}%")
    print(*re.findall("VmHWM.*", read_process_file(festival.poles[0], "status")))


def measure_roams(site: Site, arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    festival = AccessSite(site, arguments.link_mbps, gateway_count=2)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    phone = festival.add_phone()
    with open_page(command_prefix=phone.command_prefix) as page:
        page.add_startup_script(BATTERY_SAVER_SCRIPT)
        page.load_url(f"{GATEWAY_URL}/#{FEED}")
        page.wait_for_playback()
        dwell_times_s = [generator.uniform(1, 5) for _ in range(MOVE_COUNT)]
        roam_between_poles(festival, phone, page, dwell_times_s)
        page.wait_for_playback(4)
        log = page.get_channel_log()
        buffers_ms = [
            item["buffer_ms"] for item in log if item.get("watch", {}).get("revision") is not None
        ]
        print(f"{MOVE_COUNT} moves:", page.get_recording())
        print("buffer at each resubscription, in ms:", sorted(buffers_ms))
        print(sum(item.get("is_jump", False) for item in log), "skips")


def main() -> None:
    benchmarks = {"crowd": measure_crowd, "roams": measure_roams}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--link-mbps", type=float, default=74)
    parser.add_argument("--clients", type=int, default=400)
    parser.add_argument("--client", choices=["page", "hls"], default="page")
    parser.add_argument("--timelines", type=Path, help="write each client's segments to this file")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        benchmarks[arguments.benchmark](site, arguments)


if __name__ == "__main__":
    main()

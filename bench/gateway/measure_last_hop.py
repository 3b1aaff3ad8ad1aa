#!/usr/bin/python3
"""Measures a real pole with a crowd behind a 74 Mbit/s link, and a browser that changes poles."""

import argparse
import random
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from access_site import GATEWAY_URL, AccessSite, roam_between_poles, wait_for_crowd  # noqa: E402
from browser import BATTERY_SAVER_SCRIPT, open_page  # noqa: E402
from gateway_site import FEED  # noqa: E402
from mesh import Site  # noqa: E402
from video import create_noise  # noqa: E402

LINK_MBPS = 74
# A full Ethernet frame carries 1,448 bytes of a TCP stream.
PAYLOAD_SHARE = 1448 / 1514
CLIENT_COUNT = 400
ARRIVAL_PERIOD_S = 20
CROWD_DURATION_S = 80
MOVE_COUNT = 20


def measure_crowd(site: Site, generator: random.Random) -> None:
    festival = AccessSite(site, LINK_MBPS)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    with ExitStack() as stack:
        pages = [
            stack.enter_context(open_page(command_prefix=festival.add_phone().command_prefix))
            for _ in range(3)
        ]
        arrival_times_s = [generator.uniform(0, ARRIVAL_PERIOD_S) for _ in range(CLIENT_COUNT)]
        crowd = festival.start_crowd(FEED, arrival_times_s, CROWD_DURATION_S)
        for page in pages:
            time.sleep(2)
            page.load_url(GATEWAY_URL)
            page.click_element(".stages .card")
        results = wait_for_crowd(crowd)
        for page in pages:
            print("Chromium:", page.get_recording())
        sizes = [item["size"] for item in pages[0].get_channel_log() if item.get("layers") == 1]
    base_kbps = statistics.mean(sizes) * 8 / 2 / 1000
    capacity = 1000 * LINK_MBPS * PAYLOAD_SHARE / base_kbps
    admitted = [result for result in results if result.is_admitted()]
    playing = [result for result in results if result.startup_s is not None]
    frozen = [result for result in playing if result.frozen_s > 0.01 * result.watched_s]
    print(f"the link carries {capacity:.0f} base layers of {base_kbps:.0f} kbps")
    print(f"{len(playing)} of {len(results)} clients play, {len(admitted)} without a refusal")
    print(f"admitted_good_ratio {statistics.mean(result.is_good() for result in admitted):.4f}")
    print(
        f"{len(frozen)} frozen for over 1%,",
        f"{sum(not result.has_started_in_time() for result in admitted)} started after 2 s,",
        f"longest delay {max(result.max_delay_s for result in playing):.1f} s,",
        f"{sum(result.connection_count for result in results)} connections",
    )


def measure_roams(site: Site, generator: random.Random) -> None:
    festival = AccessSite(site, LINK_MBPS, gateway_count=2)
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
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        benchmarks[arguments.benchmark](site, random.Random(arguments.seed))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures the live delay and the time from a tap to the picture in a real browser.

A camera draws the wall clock into each picture and sends it over SRT to a publisher. Three poles
relay it, and a script in the page reads the clock from the pictures that the browser presents.
Run it on about four idle cores, after scripts/build. Each tap takes --watch seconds.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/e2e"))

from browser import Page, open_page  # noqa: E402
from gateway_site import FEED, OPERATOR_TOKEN, GatewaySite, fetch_url  # noqa: E402
from mesh import Site  # noqa: E402
from programs import wait_until  # noqa: E402

FRAME_RATE = 30
BIT_COUNT = 20
CLOCK_FILTER = (
    "[0]scale=1280:96:flags=neighbor[clock];testsrc2=s=1280x720:r=30[scene];"
    "[scene][clock]overlay=shortest=1,format=yuv420p;sine=r=48000"
)
# The WebAssembly decoder draws on a canvas, which has no callback for a presented frame.
CLOCK_READER = f"""
window.delays = [];
window.positions = [];
const context = new OffscreenCanvas({BIT_COUNT}, 1).getContext("2d", {{willReadFrequently: true}});
context.imageSmoothingEnabled = false;
setInterval(() => {{
  const picture = document.querySelector(".player video, .player canvas");
  const width = picture?.videoWidth ?? picture?.width;
  if (!width || !document.querySelector("[data-phase=playing]")) return;
  context.drawImage(picture, 0, width / 40, width, 1, 0, 0, {BIT_COUNT}, 1);
  const {{data}} = context.getImageData(0, 0, {BIT_COUNT}, 1);
  let clock = 0;
  for (let bit = 0; bit < {BIT_COUNT}; bit++) clock |= (data[4 * bit] > 128) << bit;
  delays.push(((Date.now() - clock) % 2 ** {BIT_COUNT}) / 1000);
  if (picture.currentTime) positions.push([performance.now() / 1000, picture.currentTime]);
}}, 200);
"""


def write_clock_frames(pipe: IO[bytes]) -> None:
    """Writes the wall clock's milliseconds, one pixel for each bit, until `pipe` closes."""
    next_frame_at = time.monotonic()
    with suppress(BrokenPipeError, ValueError):
        while True:
            milliseconds = time.time_ns() // 1_000_000
            pipe.write(bytes(255 * (milliseconds >> bit & 1) for bit in range(BIT_COUNT)))
            pipe.flush()
            next_frame_at += 1 / FRAME_RATE
            time.sleep(max(0.0, next_frame_at - time.monotonic()))


def start_clock_camera(site: Site, festival: GatewaySite, arguments: argparse.Namespace) -> None:
    url = f"srt://{site.allocate_address()}"
    parts_option = ["--parts", arguments.parts] if arguments.parts else []
    festival.crew.start_command(
        "publish", FEED, url, "--live", "--preset", arguments.preset, *parts_option
    )
    sender = site.start_process(
        *f"ffmpeg -v error -probesize 32 -f rawvideo -pix_fmt gray -s {BIT_COUNT}x1".split(),
        *("-r", FRAME_RATE, "-i", "-", "-filter_complex", CLOCK_FILTER),
        *"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -muxdelay 0".split(),
        *("-f", "mpegts", f"{url}?connect_timeout=30000"),
        stdin=subprocess.PIPE,
    )
    threading.Thread(target=write_clock_frames, args=[sender.stdin], daemon=True).start()


def fetch_feed_delays(festival: GatewaySite) -> list[float]:
    metrics = fetch_url(f"{festival.url}/metrics", OPERATOR_TOKEN).body.decode()
    return list(map(float, re.findall(r"^ridgecast_feed_delay_seconds.* (\S+)$", metrics, re.M)))


def measure_stages(festival: GatewaySite, page: Page, total: float) -> dict[str, float]:
    """Divides the median delay `total` among the stages, in seconds. It needs a video element."""
    headers = [entry for entry in page.get_channel_log() if "live_ms" in entry]
    origin = statistics.median(header["time"] - header["live_ms"] for header in headers) / 1000
    positions = page.evaluate_script("positions")
    playout = statistics.median(now - origin - position for now, position in positions)
    starts = [2 * header["number"] + header.get("quarters", [0])[0] / 2 for header in headers]
    buffer = statistics.median(
        origin + start + playout - header["time"] / 1000 for start, header in zip(starts, headers)
    )
    wait_until(lambda: fetch_feed_delays(festival), "the publisher's report")
    publisher = fetch_feed_delays(festival)[0]
    stages = {
        "sender_and_display": total - playout - publisher,
        "publisher": publisher,
        "capture_and_delivery": playout - buffer,
        "buffer": buffer,
    }
    return {name: round(seconds, 2) for name, seconds in stages.items()}


def measure_session(festival: GatewaySite, arguments: argparse.Namespace) -> dict[str, object]:
    with open_page(arguments.browser) as page:
        page.add_startup_script(CLOCK_READER)
        if arguments.wasm:
            page.add_startup_script("delete window.MediaSource")
        page.load_url(festival.url)
        page.wait_for_element(".stages .card")
        # The taps must fall on every phase of a segment.
        time.sleep(random.uniform(1, 3))
        page.click_element(".stages .card")
        time.sleep(arguments.watch)
        delays, recording = page.evaluate_script("delays"), page.get_recording()
        layer_counts = [entry["layers"] for entry in page.get_channel_log() if "layers" in entry]
        median_delay = statistics.median(delays)
        return {
            "first_delay_s": delays[1],
            "median_delay_s": round(median_delay, 3),
            "last_delay_s": delays[-1],
            "tap_to_picture_ms": recording["startupMs"] and round(recording["startupMs"]),
            "stall_count": recording["stallCount"],
            "layers": "".join(map(str, layer_counts)),
            "stages_s": None if arguments.wasm else measure_stages(festival, page, median_delay),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--browser", choices=["chromium", "firefox"], default="chromium")
    parser.add_argument("--wasm", action="store_true", help="use the WebAssembly decoder")
    parser.add_argument("--preset", default="standard", help="the preset of `publish`")
    parser.add_argument("--parts", choices=["1", "2", "4"], help="the --parts of `publish`")
    parser.add_argument("--taps", type=int, default=3)
    parser.add_argument("--watch", type=float, default=40, metavar="SECONDS")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        festival = GatewaySite(site)
        start_clock_camera(site, festival, arguments)
        festival.wait_for_segments(6)
        for _ in range(arguments.taps):
            print(json.dumps(measure_session(festival, arguments)), flush=True)


if __name__ == "__main__":
    main()

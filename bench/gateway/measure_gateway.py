#!/usr/bin/python3
"""Measures the gateway under wrk with 10,000 clips, and the time from tap to frame in the demo."""

import argparse
import re
import statistics
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from browser import open_page  # noqa: E402
from gateway_site import CLIP, GatewaySite, fetch_url, run_demo  # noqa: E402
from mesh import Site  # noqa: E402
from programs import BIN, run_program  # noqa: E402

CLIP_COUNT = 10_000


def measure_load(directory: Path) -> None:
    with Site(directory) as site:
        festival = GatewaySite(site)
        festival.publish_clip()
        pole = festival.gateway
        publish_clip_records = BIN.parent / "bench-bin/publish_clip_records"
        run_program(publish_clip_records, pole.socket, festival.crew.config["key"], CLIP_COUNT)
        segment = f"/hls{festival.describe_stream(CLIP)['versioned_name']}/1.m4s?wait_ms=1000"
        for path, connection_count in (
            ("/api/catalog?kind=clip&limit=12", 1),
            (f"/api/catalog?kind=clip&limit=12&offset={CLIP_COUNT - 12}", 1),
            ("/api/catalog?prefix=/hartwell/replay", 1),
            (f"{segment}&layers=1", 800),
            (f"{segment}&layers=4", 800),
        ):
            url = festival.url + path
            start_cpu_s = pole.read_cpu_seconds()
            report = run_program("wrk", "-t1", "-d4", "-c", connection_count, "--latency", url)
            cpu_s = pole.read_cpu_seconds() - start_cpu_s
            request_count = int(re.findall(r"(\d+) requests in", report.stdout)[0])
            figures = re.findall(
                r"(?: 50%| 99%|Requests/sec|Non-2xx|Socket errors).*", report.stdout
            )
            print(f"{path}, {len(fetch_url(url).body)} bytes, {connection_count} connections:")
            print("  ", *" | ".join(figures).split())
            # wrk is one client, which the gateway limits to a share of the core.
            print(f"   {request_count / cpu_s:.0f} requests in a second of the daemon's CPU time")
        assert pole.process
        print(*re.findall("VmHWM.*", Path(f"/proc/{pole.process.pid}/status").read_text()))


def measure_startup(directory: Path) -> None:
    with run_demo(directory) as urls:
        for browser in ("chromium", "firefox"):
            with open_page(browser) as page:
                page.load_url(urls["Watch"])
                page.wait_for_element(".replays .card:nth-child(3)")
                streams = fetch_url(f"{urls['Watch']}api/catalog").parse_json()["streams"]
                times_ms = []
                for stream in streams * 3:
                    page.evaluate_script(
                        f"document.querySelector(`[href='#{stream['name']}']`).click()"
                    )
                    times_ms.append(round(page.wait_for_script("recording.startupMs")))
                    page.wait_for_playback(2.5)
                print(f"{browser}: median {statistics.median(times_ms)} ms of {times_ms}")
                print(f"   {page.get_recording()['stallCount']} stalls")


def main() -> None:
    benchmarks = {"load": measure_load, "startup": measure_startup}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    with tempfile.TemporaryDirectory() as directory:
        benchmarks[parser.parse_args().benchmark](Path(directory))


if __name__ == "__main__":
    main()

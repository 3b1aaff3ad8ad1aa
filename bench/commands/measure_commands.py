#!/usr/bin/python3
"""Times the commands that users wait for, on small and large inputs. It prints one row for each,
with the wall time and the CPU time of the command and of the daemons."""

import argparse
import resource
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from gateway_site import GatewaySite, fetch_url  # noqa: E402
from mesh import Site  # noqa: E402
from programs import BIN, SAMPLE_VIDEO, run_program, run_ridgecast, wait_until  # noqa: E402
from provisioned_site import provision_site  # noqa: E402
from test_large_map import create_pole, create_site, open_map  # noqa: E402

CLIP_COUNT = 10_000


@contextmanager
def print_times(label: str, festival: GatewaySite | None = None) -> Iterator[None]:
    def read_clocks() -> tuple[float, float, float]:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        nodes = [festival.crew, *festival.poles] if festival else []
        daemon_s = sum(node.read_cpu_seconds() for node in nodes)
        return time.monotonic(), usage.ru_utime + usage.ru_stime, daemon_s

    start_times = read_clocks()
    yield
    wall_s, command_s, daemon_s = (end - start for start, end in zip(start_times, read_clocks()))
    print(f"| {label} | {wall_s:.3f} | {command_s:.3f} | {daemon_s:.2f} |", flush=True)


def measure_start(site: Site) -> None:
    with print_times("--version"):
        run_ridgecast("--version")
    with print_times("key pole"):
        site.issue_key("pole", "timed")


def measure_provision(site: Site) -> None:
    for side in (3, 32):
        rows = [f"p{x}-{y},{50 * x},{50 * y}" for x in range(side) for y in range(side)]
        with print_times(f"provision, {side * side} poles"):
            provision_site(site, "\n".join(["name,x,y", *rows]))


def measure_catalog(site: Site) -> None:
    festival = GatewaySite(site)
    pole = festival.gateway
    festival.publish_clip()
    for clip_count in (1, CLIP_COUNT):
        if clip_count > 1:
            program = BIN.parent / "bench-bin/publish_clip_records"
            run_program(program, pole.socket, festival.crew.config["key"], clip_count)
            wait_until(
                lambda: len(festival.crew.run_json("ls")["streams"]) > CLIP_COUNT,
                "the records at the publisher",
                timeout=300,
            )
        with print_times(f"ls, {clip_count} clips", festival):
            pole.run_command("ls")
        with print_times(f"the catalogue's first page, {clip_count} clips", festival):
            assert fetch_url(f"{festival.url}/api/catalog?kind=clip&limit=12").status == 200


def measure_video(site: Site) -> None:
    festival = GatewaySite(site)
    for duration_s in (8, 64):
        video = site.directory / f"{duration_s}.mp4"
        run_program(
            *("ffmpeg", "-stream_loop", -1, "-i", SAMPLE_VIDEO),
            *("-t", duration_s, "-c", "copy", video),
        )
        name = f"/hartwell/replay/source{duration_s}"
        with print_times(f"publish, {duration_s} s of 720p", festival):
            festival.crew.run_command("publish", name, video)
        with print_times(f"cut, {duration_s - 2} s", festival):
            festival.crew.run_command("cut", name, f"{name}-cut", "--last", duration_s - 2)


def measure_map(_: Site) -> None:
    """The pole's API is a mock, so this times the page alone, from its navigation on."""
    for pole_count in (400, 1000):
        reply = create_site()
        reply["poles"] += [
            create_pole(index % 300)
            | {"id": str(index), "position": {"x": 50 * (index % 20), "y": 50 * (index // 20)}}
            for index in range(400, pole_count)
        ]
        with open_map(reply) as page:
            elapsed_s = page.evaluate_script("performance.now()") / 1000
        print(f"| the map's page, {pole_count} poles | {elapsed_s:.3f} | | |", flush=True)


def main() -> None:
    benchmarks = {
        "start": measure_start,
        "provision": measure_provision,
        "catalog": measure_catalog,
        "video": measure_video,
        "map": measure_map,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=benchmarks, default=list(benchmarks))
    names = parser.parse_args().only
    print("| | wall, s | command's CPU, s | daemons' CPU, s |\n| --- | --- | --- | --- |")
    for name in names:
        with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
            benchmarks[name](site)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures the CPU time and memory of one pole that serves browsers, relays eight live feeds and
has custody of one. It prints one line of JSON."""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/e2e"))

from access_site import GATEWAY_ADDRESS, AccessSite, wait_for_crowd  # noqa: E402
from browser import WEB_ROOT  # noqa: E402
from mesh import Site  # noqa: E402
from namespaces import Network, run_ip  # noqa: E402
from programs import BIN, run_program  # noqa: E402

CLIP = "/hartwell/replay/noise"
FEED_COUNT = 8
ARRIVAL_SECONDS = 20
ACCESS_MBPS = 74


class LoadedSite(AccessSite):
    """Seven feeds come through `upstream`, and all eight go on to `downstream`."""

    def __init__(self, site: Site, options: argparse.Namespace) -> None:
        self.site, self.network, self.phone_count = site, Network(site), 0
        self.far_camera, self.near_camera = site.add_publisher(), site.add_publisher()
        self.poles = [site.add_pole(), *(site.add_pole(cache_mb=32) for _ in range(4))]
        self.pole, self.downstream, *upstream = self.poles
        self.network.add_link(self.far_camera, *upstream)
        self.network.add_link(upstream[0], self.pole, self.near_camera)
        self.network.add_link(self.pole, self.downstream)
        self.add_cell(self.pole, ACCESS_MBPS)
        self.pole.config["gateway"] = {"listen": f"{GATEWAY_ADDRESS}:80", "web_root": WEB_ROOT}
        if options.max_connections:
            self.pole.config["gateway"]["max_connections"] = options.max_connections
        self.pole.config["interfaces"].append(
            {"name": "ap0", "link": "access", "unicast_mbps": 150}
        )
        if options.capture_rate:
            self.start_captures(options.capture_rate)
        self.pole.command_prefix += ["taskset", "-c", options.pole_core]
        site.start()
        assert self.pole.process
        self.process_directory = Path(f"/proc/{self.pole.process.pid}")

    def start_captures(self, frame_rate: float) -> None:
        """The pole overhears symbols that it has not requested, on the link to `upstream`."""
        prefix = self.pole.command_prefix
        run_ip(prefix, "link add link2-monitor up mtu 2304 type veth peer name air mtu 2304")
        run_ip(prefix, "link set air up")
        sender = Path(__file__).with_name("send_captures.py")
        self.site.start_process(*prefix, sender, "air", frame_rate)

    def start_feeds(self) -> Path:
        """Returns the file that lists the layer count of each relayed segment."""
        # Noise makes each layer as large as its limit.
        video = self.site.directory / "noise.mkv"
        source = "testsrc2=size=1280x720:duration=4,noise=alls=20:allf=t"
        run_program("ffmpeg", "-f", "lavfi", "-i", source, "-c:v", "rawvideo", video)
        self.far_camera.run_command("publish", CLIP, video)
        program = BIN.parent / "bench-bin/loop_feeds"
        self.site.start_process(program, self.near_camera.socket, 0, "--clip", CLIP)
        self.site.start_process(
            program, self.far_camera.socket, *range(1, FEED_COUNT), "--clip", CLIP
        )
        time.sleep(12)
        path = self.site.directory / "relayed.txt"
        with path.open("w") as log:
            self.site.start_process(program, self.downstream.socket, *range(FEED_COUNT), stdout=log)
        return path

    def limit_cpu_share(self, core: str, niceness: int) -> None:
        for task in (self.process_directory / "task").iterdir():
            os.setpriority(os.PRIO_PROCESS, int(task.name), niceness)
        self.site.start_process("taskset", "-c", core, "sh", "-c", "while :; do :; done")

    def start_viewers(self, count: int, duration_s: int) -> subprocess.Popen[bytes]:
        generator = random.Random(1)
        weights = [1 / (index + 1) for index in range(FEED_COUNT)]
        indices = generator.choices(range(FEED_COUNT), weights, k=count)
        names = [f"/hartwell/live/feed{index}" for index in indices]
        return self.start_crowd(
            names, [generator.uniform(0, ARRIVAL_SECONDS) for _ in names], duration_s
        )

    def read_totals(self) -> dict[str, float]:
        tasks = list((self.process_directory / "task").iterdir())
        statuses = "".join((task / "status").read_text() for task in tasks)
        ticks = (self.process_directory / "stat").read_text().split()[13:15]
        devices = (self.process_directory / "net/dev").read_text().splitlines()[2:]
        udp_counters = (self.process_directory / "net/snmp6").read_text()
        return {
            "cpu_percent": sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)
            / 1e7,
            "kernel_cpu_percent": 100 * int(ticks[1]) / os.sysconf("SC_CLK_TCK"),
            "wakeups_per_s": sum(map(int, re.findall(r"\nvoluntary\w+:\s+(\d+)", statuses))),
            "received_mbps": sum(int(line.split()[1]) for line in devices) * 8e-6,
            "sent_mbps": sum(int(line.split()[9]) for line in devices) * 8e-6,
            "socket_drops_per_s": int(re.findall(r"Udp6RcvbufErrors\s+(\d+)", udp_counters)[0]),
        }

    def measure_rates(self, duration_s: float) -> dict[str, float]:
        start_time, start_totals = time.monotonic(), self.read_totals()
        time.sleep(duration_s)
        totals, elapsed_s = self.read_totals(), time.monotonic() - start_time
        return {name: round((totals[name] - start_totals[name]) / elapsed_s, 2) for name in totals}

    def read_memory(self) -> dict[str, int]:
        status = (self.process_directory / "status").read_text()
        sockets = run_program(*self.pole.command_prefix, "ss", "-Htnm").stdout
        queues = re.findall(r"skmem:\(r(\d+),.*?,w(\d+)", sockets)
        return {
            "peak_rss_mb": int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) >> 10,
            "tcp_socket_count": len(queues),
            "tcp_queue_mb": sum(int(size) for sizes in queues for size in sizes) >> 20,
        }


def measure_pole(site: Site, options: argparse.Namespace) -> dict[str, Any]:
    festival = LoadedSite(site, options)
    relayed_path = festival.start_feeds()
    if options.pole_nice:
        festival.limit_cpu_share(options.pole_core, options.pole_nice)
    crowd = festival.start_viewers(options.clients, ARRIVAL_SECONDS + options.duration_s + 10)
    time.sleep(ARRIVAL_SECONDS + 5)
    if options.perf_output:
        site.start_process(
            *("perf", "record", "-e", "cpu-clock", "-g", "-o", options.perf_output),
            *("-p", festival.process_directory.name, "sleep", options.duration_s),
        )
    result: dict[str, Any] = festival.measure_rates(options.duration_s) | festival.read_memory()
    viewers = wait_for_crowd(crowd)
    layer_counts = [segment["layers"] for viewer in viewers for segment in viewer.segments]
    relayed_counts = list(map(int, relayed_path.read_text().split()))
    status = festival.pole.get_status()
    return result | {
        "good_count": sum(viewer.is_good() for viewer in viewers),
        "admitted_count": sum(viewer.is_admitted() for viewer in viewers),
        "unstarted_count": sum(viewer.startup_s is None for viewer in viewers),
        "slow_start_count": sum((viewer.startup_s or 0) > 2 for viewer in viewers),
        "frozen_count": sum(viewer.frozen_s > 0.01 * viewer.watched_s for viewer in viewers),
        "refused_count": sum(viewer.was_refused for viewer in viewers),
        "viewer_layers": round(statistics.mean(layer_counts or [0]), 2),
        "relayed_layers": round(statistics.mean(relayed_counts or [0]), 2),
        "max_client_stall_s": round(max(viewer.max_timer_lag_s for viewer in viewers), 2),
        "counters": status["counters"],
        "drops": status["drops"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pole-core", required=True, help="a core that nothing else uses")
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument(
        "--max-connections", type=int, help="a page that cannot connect ends the run"
    )
    parser.add_argument("--duration-s", type=int, default=60, help="after all have arrived")
    parser.add_argument(
        "--pole-nice", type=int, help="share the core with a busy loop: 10 leaves 10%%, 12 6.4%%"
    )
    parser.add_argument(
        "--capture-rate", type=float, default=1800, help="overheard frames a second; 0 for none"
    )
    parser.add_argument("--perf-output", help="record a profile of the pole in this file")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Site(Path(directory)) as site:
        print(json.dumps(measure_pole(site, options)))


if __name__ == "__main__":
    main()

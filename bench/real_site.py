#!/usr/bin/python3
"""Runs `ridgecast emulate --real-gateways` beside some real Chromium, and prints where the poles'
time and memory go, as Markdown tables.

Arguments that it does not know are passed to `emulate`. With several hosts, each reports its own
poles. See docs/real-site.md.
"""

import argparse
import ctypes
import json
import math
import mmap
import os
import subprocess
import sys
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))

from browser import open_page  # noqa: E402
from programs import BIN  # noqa: E402

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_PERIOD_S = 1
MEMORY_ROW_COUNT = 10
MIN_FREE_BYTES = 1 << 30
RESERVE_BLOCK_BYTES = 64 << 20
FIRST_NODE_ADDRESS = IPv4Address("10.0.0.1")
FIRST_CHROMIUM_ADDRESS = IPv4Address("10.255.0.1")
SHARE_LABELS = {
    "user_s": "computing, user",
    "kernel_s": "computing, kernel",
    "run_queue_s": "event loop waiting for a core",
    "loop_disk_s": "event loop in a disk wait",
    "other_disk_s": "another thread in a disk wait",
    "written_mb": "written to disk, MB/s",
}

Node = dict[str, Any]
Usage = dict[str, float]


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of a stat file from the state on."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def read_process_directory(directory: Path) -> Path:
    """Returns the /proc entry of the process that runs in `directory`."""
    for path in directory.glob("*.pid"):
        return Path("/proc", path.read_text().strip() or "0")
    raise FileNotFoundError(directory)


def read_cpu_usage(process: Path) -> Usage:
    fields = read_stat_fields(process)
    return {
        "user_s": int(fields[11]) / TICKS_PER_SECOND,
        "kernel_s": int(fields[12]) / TICKS_PER_SECOND,
        "run_queue_s": int((process / "schedstat").read_text().split()[1]) / 1e9,
    }


class Sampler:
    """Sums the growth of each process's counters, and counts the samples in a disk wait."""

    def __init__(self, poles: list[Node], crowds: list[Path], emulator: Path) -> None:
        self.poles = poles
        self.crowds = crowds
        self.emulator = emulator
        self.previous: dict[Path, tuple[float, Usage]] = {}
        self.totals: defaultdict[Path | str, defaultdict[str, float]] = defaultdict(
            lambda: defaultdict(float)
        )
        self.helper_names: dict[Path, str] = {}
        self.memory_rows: list[tuple[float, list[float], float, float]] = []
        self.host_ticks = (0, 0)

    def add_usage(self, key: Path | str, source: Path, usage: Usage) -> float:
        """Returns the seconds since the previous sample of `source`."""
        now = time.monotonic()
        previous_time, previous_usage = self.previous.get(source, (now, usage))
        self.previous[source] = (now, usage)
        self.totals[key]["elapsed_s"] += now - previous_time
        for name, value in usage.items():
            self.totals[key][name] += value - previous_usage[name]
        return now - previous_time

    def sample_pole(self, pole: Node) -> float:
        """Returns its resident memory in MB."""
        process = read_process_directory(Path(pole["directory"]))
        if read_stat_fields(process)[0] == "Z":
            raise ProcessLookupError(process)
        counters = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
        usage = read_cpu_usage(process) | {"written_mb": int(counters["write_bytes"]) / 1e6}
        elapsed_s = self.add_usage(pole["label"], process, usage)
        waits = {
            "loop_disk_s" if task.name == process.name else "other_disk_s"
            for task in (process / "task").iterdir()
            if read_stat_fields(task)[0] == "D"
        }
        for name in waits:
            self.totals[pole["label"]][name] += elapsed_s
        return int(read_stat_fields(process)[21]) * os.sysconf("SC_PAGESIZE") / 1e6

    def sample_helper(self, name: str, source: Path) -> None:
        self.helper_names[source] = name
        self.add_usage(source, source, read_cpu_usage(source))

    def read_host_busy_ratio(self) -> float:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        (idle, total), self.host_ticks = self.host_ticks, (ticks[3] + ticks[4], sum(ticks))
        return 1 - (self.host_ticks[0] - idle) / max(self.host_ticks[1] - total, 1)

    def take_sample(self, run_time_s: float) -> None:
        sizes_mb = []
        # A fault can end a process at any time.
        for pole in self.poles:
            with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                sizes_mb.append(self.sample_pole(pole))
        helper_mb = 0.0
        with suppress(FileNotFoundError, ProcessLookupError):
            crowds = [read_process_directory(directory) for directory in self.crowds]
            for process in [self.emulator, *crowds]:
                helper_mb += int(read_stat_fields(process)[21]) * os.sysconf("SC_PAGESIZE") / 1e6
            for crowd in crowds:
                self.sample_helper("crowd processes", crowd)
            for task in (self.emulator / "task").iterdir():
                name = (task / "comm").read_text().strip()
                self.sample_helper(f"the emulator's threads `{name}`", task)
        self.memory_rows.append((run_time_s, sizes_mb, helper_mb, self.read_host_busy_ratio()))


def watch_in_chromium(number: int, pole: Node, name: str, start_at: float, end_at: float) -> str:
    """Plays `name` at `pole` between two monotonic times, and returns a row of measurements."""
    time.sleep(max(start_at - time.monotonic(), 0))
    process = read_process_directory(Path(pole["directory"]))
    prefix = ["nsenter", "--net", "--target", process.name]
    # With another source address than the pole's own, the gateway takes it for a phone.
    address = FIRST_NODE_ADDRESS + pole["index"]
    route = f"ip route replace local {address} dev lo src {FIRST_CHROMIUM_ADDRESS + number}"
    subprocess.run([*prefix, *route.split()], check=True)
    # The priority of the daemons, whose frames a starting browser would otherwise delay.
    with open_page(command_prefix=["nice", "-n", "10", *prefix]) as page:
        page.load_url(f"http://{address}/")
        page.click_element(f'a[href^="#{name}"]')
        tapped_at = time.monotonic()
        time.sleep(max(end_at - tapped_at, 0))
        recording = page.get_recording()
    cells = [pole["label"], name, round(time.monotonic() - tapped_at)]
    cells.append("never" if recording["startupMs"] is None else round(recording["startupMs"]))
    cells += [recording[key] for key in ("frameCount", "stallCount", "underrunCount")]
    return format_row([*cells, ", ".join(map(str, sorted(set(recording["heights"]))))])


def format_row(cells: Iterable[object]) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def print_table(headings: Sequence[str], rows: Iterable[str]) -> None:
    print("", format_row(headings), format_row(["---"] * len(headings)), *rows, sep="\n")


def list_percentiles(values: Iterable[float], digit_count: int) -> list[str]:
    ordered = sorted(values) or [math.nan]
    ranks = (math.ceil(ratio * len(ordered)) for ratio in (0.5, 0.9, 1))
    return [f"{ordered[rank - 1]:.{digit_count}f}" for rank in ranks]


def print_samples(sampler: Sampler) -> None:
    def get_share(key: Path | str, name: str) -> float:
        return sampler.totals[key][name] / (sampler.totals[key]["elapsed_s"] or math.inf)

    labels = [pole["label"] for pole in sampler.poles]
    rows = []
    for name, text in SHARE_LABELS.items():
        shares = [get_share(label, name) for label in labels]
        rows.append(format_row([text, *list_percentiles(shares, 3), f"{sum(shares):.2f}"]))
    print_table(["share of a pole's time", "half", "90%", "busiest", "sum"], rows)

    cores: defaultdict[str, list[float]] = defaultdict(list)
    for source, name in sampler.helper_names.items():
        cores[name].append(get_share(source, "user_s") + get_share(source, "kernel_s"))
    rows = [format_row([name, f"{sum(v):.2f}", f"{max(v):.2f}"]) for name, v in cores.items()]
    print_table(["cores", "sum", "busiest"], rows)

    rows = []
    step = max(len(sampler.memory_rows) // MEMORY_ROW_COUNT, 1)
    for end in range(step, len(sampler.memory_rows) + 1, step):
        run_time_s, sizes_mb, helper_mb, _ = sampler.memory_rows[end - 1]
        busy_ratio = sum(row[3] for row in sampler.memory_rows[end - step : end]) / step
        cells = [round(run_time_s), len(sizes_mb), *list_percentiles(sizes_mb, 0), round(helper_mb)]
        rows.append(format_row([*cells, f"{busy_ratio:.2f}"]))
    headings = ["s", "poles", "their RSS, MB: half", "90%", "largest", "emulator and crowds"]
    print_table([*headings, "host busy"], rows)


def read_free_bytes() -> int:
    return os.sysconf("SC_AVPHYS_PAGES") * os.sysconf("SC_PAGESIZE")


def warm_free_memory() -> None:
    """Touches the host's free memory, and then releases it as the other processes need it.

    A hypervisor backs a page at its first use, which stalls the virtual CPU, and it can take back
    a page that stays free.
    """

    def touch_block(_index: int) -> mmap.mmap:
        block = mmap.mmap(-1, RESERVE_BLOCK_BYTES, mmap.MAP_PRIVATE)
        block.madvise(mmap.MADV_HUGEPAGE)
        # Unlike MAP_POPULATE, this releases the interpreter's lock.
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(block)), 1, len(block))
        return block

    def release_blocks() -> None:
        while blocks:
            if read_free_bytes() < MIN_FREE_BYTES:
                blocks.pop().close()
            else:
                time.sleep(0.01)

    with ThreadPoolExecutor(os.cpu_count()) as executor:
        block_count = (read_free_bytes() - MIN_FREE_BYTES) // RESERVE_BLOCK_BYTES
        blocks = list(executor.map(touch_block, range(block_count)))
    threading.Thread(target=release_blocks, daemon=True).start()


def wait_for_poles(emulator: subprocess.Popen[bytes], output_directory: Path) -> list[Node]:
    """Returns this host's poles once the run has started."""
    node_list = output_directory / "nodes.json"
    launch_time = time.time()
    while emulator.poll() is None:
        time.sleep(0.1)
        with suppress(FileNotFoundError, json.JSONDecodeError):
            poles = [node for node in json.loads(node_list.read_text()) if node["role"] == "relay"]
            marker = output_directory / "history/events.jsonl"
            if poles:
                marker = Path(poles[0]["directory"], "data/gateway.url")
            if marker.stat().st_size > 0 and marker.stat().st_mtime > launch_time:
                return poles
    sys.exit(emulator.returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("-o", "--output", type=Path, required=True)
    parser.add_argument(
        "--chromium",
        type=int,
        default=0,
        help="browsers; each stands at the pole nearest to one camera, and watches the next",
    )
    parser.add_argument("--start-s", type=float, default=50, help="when the measurements start")
    parser.add_argument(
        "--poll-idle", action="store_true", help="keep the host's idle cores awake; needs root"
    )
    parser.add_argument(
        "--warm-memory",
        action="store_true",
        help="touch all free memory before the run; only for a host that runs nothing else",
    )
    options, other_arguments = parser.parse_known_args()
    scenario = tomllib.loads(options.scenario.read_text(encoding="utf-8-sig"))
    cameras = [camera for camera in scenario.get("cameras", []) if "position" in camera]
    if options.chromium > 0 and not cameras:
        parser.error("--chromium needs a camera that has a position")

    if options.poll_idle:
        # The request lasts until this process ends.
        os.write(os.open("/dev/cpu_dma_latency", os.O_WRONLY), bytes(4))
    if options.warm_memory:
        warm_free_memory()
    command = [BIN / "ridgecast", "emulate", options.scenario, "--output", options.output]
    with subprocess.Popen([*command, "--real-gateways", *other_arguments]) as emulator:
        poles = wait_for_poles(emulator, options.output)
        run_start = time.monotonic()
        start_at = run_start + options.start_s
        end_at = run_start + scenario.get("duration_s", 120) - 2 * SAMPLE_PERIOD_S
        crowds = sorted(options.output.glob("nodes/.crowds/*"))
        sampler = Sampler(poles, crowds, Path("/proc", str(emulator.pid)))
        with ThreadPoolExecutor(max(options.chromium, 1)) as executor:
            watches = []
            unused_poles = poles.copy()
            for number in range(min(options.chromium, len(poles))):
                position = cameras[number % len(cameras)]["position"]
                pole = min(unused_poles, key=lambda node: math.dist(node["position"], position))
                unused_poles.remove(pole)
                name = cameras[(number + 1) % len(cameras)]["name"]
                watches.append(
                    executor.submit(watch_in_chromium, number, pole, name, start_at, end_at)
                )
            while emulator.poll() is None and (now := time.monotonic()) < end_at:
                if now >= start_at:
                    sampler.take_sample(now - run_start)
                time.sleep(max(now + SAMPLE_PERIOD_S - time.monotonic(), 0))
    print_samples(sampler)
    if watches:
        headings = ["Chromium at", "watched", "for, s", "startup, ms", "frames", "stalls"]
        print_table([*headings, "with an empty buffer", "heights"], [w.result() for w in watches])
    sys.exit(emulator.returncode)


if __name__ == "__main__":
    main()

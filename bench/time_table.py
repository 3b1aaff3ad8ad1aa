#!/usr/bin/python3
"""Prints where a finished run's live delay and airtime go, as Markdown tables.

It reads the history of `ridgecast simulate` or `emulate` (docs/reference/history.md).
"""

import argparse
import csv
import heapq
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

Event = dict[str, Any]
SegmentKey = tuple[int, int]

PERCENTILES = (50, 90, 99, 100)
# A segment that was published this soon after a tap may be fetched as part of the start.
START_PERIOD_S = 4
# An arrival counts as following a change of pole for this long.
ROAM_PERIOD_S = 4
FULL_ACCESS_SHARE = 0.7
ACCOUNT_COLUMNS = ("delivered", "broadcast", "overhead", "lost", "collided", "failed_handshakes")


@dataclass
class Arrival:
    """One live segment at one viewer. Its times are seconds since the segment's publication."""

    segment: SegmentKey
    pole: int
    received_s: float
    has_roamed: bool
    # When the first viewer of the same pole had the segment.
    first_at_pole_s: float
    played_s: float | None = None


@dataclass
class RadioUsage:
    """Seconds of one pole's radio, summed over the samples."""

    sending_s: float = 0
    busy_s: float = 0
    sample_count: int = 0


def read_events(history_directory: Path) -> Iterable[Event]:
    files = [map(json.loads, path.open()) for path in sorted(history_directory.glob("*.jsonl"))]
    return heapq.merge(*files, key=lambda event: int(event["time"]))


class Timeline:
    """The live segments' arrivals and the poles' airtime, from `start_s` to the run's end."""

    def __init__(self, history_directory: Path, start_s: float) -> None:
        plan = json.loads((history_directory / "plan.json").read_text())
        self.arrivals: list[Arrival] = []
        # For each layer, the seconds from a publication until a pole has a sampled block.
        self.block_delays_s: dict[int, list[float]] = defaultdict(list)
        self.backbone: dict[int, RadioUsage] = defaultdict(RadioUsage)
        self.access: dict[int, RadioUsage] = defaultdict(RadioUsage)
        self._start_s = start_s
        self._pole_count = plan["pole_count"]
        self._access_channels = range(1, plan["settings"]["access_channel_count"] + 1)
        self._live_streams: set[int] = set()
        self._published_at_s: dict[SegmentKey, float] = {}
        self._tapped_at_s: dict[int, float] = {}
        self._poles: dict[int, tuple[int, float]] = {}
        self._first_at_pole_s: dict[tuple[int, SegmentKey], float] = {}
        self._unplayed: dict[tuple[int, SegmentKey], Arrival] = {}
        for event in read_events(history_directory):
            if event["time"] <= plan["settings"]["duration"]:
                self._add_event(event, event["node"], event["time"] / 1e6)

    def _add_event(self, event: Event, node: int, time_s: float) -> None:
        segment = (event.get("stream", 0), event.get("segment", 0))
        published_at_s = self._published_at_s.get(segment)
        match event["type"]:
            case "stream_published" if event["is_live"]:
                self._live_streams.add(event["stream"])
            case "segment_published" if segment[0] in self._live_streams:
                if time_s >= self._start_s:
                    self._published_at_s[segment] = time_s
            case "session_started":
                self._tapped_at_s[node] = time_s
            case "pole_selected" if event["pole"] is not None:
                self._poles[node] = (event["pole"], time_s)
            case "block_received" if published_at_s is not None and node < self._pole_count:
                self.block_delays_s[event["layer"]].append(time_s - published_at_s)
            case "segment_received" if published_at_s is not None and node in self._poles:
                if published_at_s > self._tapped_at_s[node] + START_PERIOD_S:
                    self._add_arrival(node, segment, time_s, time_s - published_at_s)
            case "segment_played" if published_at_s is not None:
                if arrival := self._unplayed.pop((node, segment), None):
                    arrival.played_s = event["started_at"] / 1e6 - published_at_s
            case "airtime_sample" if time_s > self._start_s and node < self._pole_count:
                radios = self.access if event["channel"] in self._access_channels else self.backbone
                usage = radios[node]
                usage.sending_s += (event["data"] + event["request"] + event["control"]) / 1e6
                usage.busy_s += event["busy"] / 1e6
                usage.sample_count += 1

    def _add_arrival(self, node: int, segment: SegmentKey, time_s: float, delay_s: float) -> None:
        if (node, segment) in self._unplayed:
            return
        pole, selected_at_s = self._poles[node]
        first_s = self._first_at_pole_s.setdefault((pole, segment), delay_s)
        arrival = Arrival(segment, pole, delay_s, time_s - selected_at_s < ROAM_PERIOD_S, first_s)
        self.arrivals.append(arrival)
        self._unplayed[node, segment] = arrival

    def get_access_busy_share(self, pole: int) -> float:
        usage = self.access[pole]
        return usage.busy_s / max(usage.sample_count, 1)


def get_percentile(sorted_values: Sequence[float], percentile: int) -> float:
    return sorted_values[min(len(sorted_values) - 1, len(sorted_values) * percentile // 100)]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))


def print_distribution(title: str, values: Iterable[float]) -> None:
    if sorted_values := sorted(values):
        cells = [f"{get_percentile(sorted_values, percentile):.2f}" for percentile in PERCENTILES]
        print_row(title, *cells, f"{len(sorted_values):,}")


def print_phases(timeline: Timeline, sessions: list[dict[str, str]]) -> None:
    arrivals = timeline.arrivals
    print_heading("seconds", "half", "90%", "99%", "last", "count")
    startups = (session["startup_s"] for session in sessions)
    print_distribution("tap to picture", map(float, filter(None, startups)))
    for layer, delays in sorted(timeline.block_delays_s.items()):
        print_distribution(f"publication to a pole, a block of layer {layer}", delays)
    print_distribution(
        "publication to the first viewer of a pole",
        {(arrival.pole, arrival.segment): arrival.first_at_pole_s for arrival in arrivals}.values(),
    )
    print_distribution(
        "from that viewer to each viewer of the pole",
        (arrival.received_s - arrival.first_at_pole_s for arrival in arrivals),
    )
    print_distribution("publication to a viewer", (arrival.received_s for arrival in arrivals))
    print_distribution(
        "in the viewer's buffer",
        (item.played_s - item.received_s for item in arrivals if item.played_s is not None),
    )


def print_radio_shares(timeline: Timeline) -> None:
    print_heading("share of a pole's time", "half", "90%", "99%", "busiest", "poles")
    for title, radios in (("backbone", timeline.backbone), ("access", timeline.access)):
        usages = radios.values()
        print_distribution(
            f"{title}: sending", (usage.sending_s / usage.sample_count for usage in usages)
        )
        print_distribution(
            f"{title}: channel busy", (usage.busy_s / usage.sample_count for usage in usages)
        )


def print_airtime_account(summary: dict[str, Any]) -> None:
    print_heading("share of the airtime", *ACCOUNT_COLUMNS, "base layers", "requests", "control")
    for radio, account in summary["airtime_account"].items():
        uses = account["site_s"]
        times_s = [uses["all"][column] for column in ACCOUNT_COLUMNS]
        times_s += [uses[use]["total"] for use in ("layer_0", "request", "control")]
        if total_s := uses["all"]["total"]:
            print_row(radio, *(f"{time_s / total_s:.1%}" for time_s in times_s))


def print_tail_causes(timeline: Timeline) -> None:
    """Assigns each arrival the first cause that applies, and compares the slowest with all."""
    arrivals = sorted(timeline.arrivals, key=lambda arrival: arrival.received_s)
    causes: dict[str, Callable[[Arrival], bool]] = {
        f"the viewer changed poles in the last {ROAM_PERIOD_S} s": lambda item: item.has_roamed,
        "most of the time passed before its pole's first viewer had it": lambda item: (
            item.first_at_pole_s > item.received_s / 2
        ),
        f"it waited at a pole whose access channel is over {FULL_ACCESS_SHARE:.0%} busy": (
            lambda item: timeline.get_access_busy_share(item.pole) > FULL_ACCESS_SHARE
        ),
        "it waited at another pole": lambda item: True,
    }
    assigned = [next(name for name, applies in causes.items() if applies(x)) for x in arrivals]
    print_heading("arrivals", "all", "slowest 10%", "slowest 1%", "slowest 0.1%")
    groups = [Counter(assigned[-1 - len(assigned) // part :]) for part in (1, 10, 100, 1000)]
    for cause in causes:
        print_row(cause, *(f"{group[cause] / group.total():.0%}" for group in groups))


def print_headline(summary: dict[str, Any], sessions: list[dict[str, str]]) -> None:
    print(
        f"{summary['scenario']}, seed {summary['seed']}: {summary['session_count']:,} sessions,",
        f"{summary['good_session_ratio']:.4f} good, {summary['played_kbps']['mean']:,.0f} kbps,",
        f"median delay {summary['live_delay_s']['p50']:.2f} s.",
    )
    print("Sessions that are not good:", summary["bad_session_counts"])
    layer_counts = [int(digit) for row in sessions for digit in row["layers"] if digit.isdigit()]
    shares = {count: fmean(item == count for item in layer_counts) for count in set(layer_counts)}
    print("Played segments by layer count:", {key: f"{shares[key]:.0%}" for key in sorted(shares)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of a run")
    parser.add_argument(
        "--start-s", type=float, default=50, help="omit segments and airtime before this time"
    )
    options = parser.parse_args()
    summary = json.loads((options.directory / "summary.json").read_text())
    with (options.directory / "sessions.csv").open() as file:
        sessions = list(csv.DictReader(file))
    timeline = Timeline(options.directory / "history", options.start_s)
    if not timeline.arrivals:
        parser.error(f"no viewer received a live segment after --start-s {options.start_s:g}")
    print_headline(summary, sessions)
    print_phases(timeline, sessions)
    print_radio_shares(timeline)
    print_airtime_account(summary)
    print_tail_causes(timeline)


if __name__ == "__main__":
    main()

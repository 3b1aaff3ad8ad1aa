#!/usr/bin/python3
"""Prints how copies moved after the fault of a simulated run.

`repair` is for repair-full-pole.toml, and `distant` for hour-after-peak.toml. The history has only
a sample of the blocks, so times and distances are those of the sample.
"""

import argparse
import csv
import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
EventsByType = dict[str, list[Event]]


def read_events(directory: Path) -> EventsByType:
    events: EventsByType = defaultdict(list)
    with (directory / "history/events.jsonl").open() as lines:
        for event in map(json.loads, lines):
            if event["type"] != "usage_sample" and event.get("data") != 0:
                events[event["type"]].append(event)
    return events


def get_block_key(event: Event) -> tuple[int, int, int]:
    return event["stream"], event["segment"], event["block"]


def print_repair_time(events: EventsByType) -> None:
    (fault,) = events["fault_started"]
    receptions = events["block_received"]
    lost_blocks = {
        get_block_key(event) for event in receptions if event["node"] in fault["targets"]
    }
    copy_times = {
        get_block_key(event): event["time"] - fault["time"]
        for event in receptions
        if get_block_key(event) in lost_blocks and event["time"] > fault["time"]
    }
    print(
        f"{len(copy_times)} of the dead pole's {len(lost_blocks)} sampled blocks were copied,"
        f" the last {max(copy_times.values()) / 60e6:.1f} min after the fault"
    )


def print_distant_copies(events: EventsByType, directory: Path) -> None:
    fault = events["fault_started"][0]
    # The viewers and the hand-overs have ended by then, and no fourth copy has begun.
    idle_time = fault["time"] + 30e6
    nodes = json.loads((directory / "history/plan.json").read_text())["nodes"]
    points = [node["trajectory"][0]["position"] for node in nodes]
    positions = [(point["x"], point["y"]) for point in points]
    nodes_by_key = {event["key_id"]: event["node"] for event in events["node_started"]}
    custodians = defaultdict(set)
    for event in events["custody_acknowledged"]:
        custodians[event["stream"], event["segment"]].add(nodes_by_key[event["custodian_key_id"]])
    late_receptions = [event for event in events["block_received"] if event["time"] > idle_time]
    # The last pole to receive a block is the end of its path.
    holders = {(event["stream"], event["segment"]): event["node"] for event in late_receptions}
    distances_m = [
        max(math.dist(positions[holder], positions[pole]) for pole in custodians[key])
        for key, holder in holders.items()
    ]
    with (directory / "counters.csv").open() as lines:
        counters = {row["counter"]: int(row["value"]) for row in csv.DictReader(lines)}
    copy_count = counters["custody.distant_copies"]
    airtime_us = sum(
        event["data"] + event["request"]
        for event in events["airtime_sample"]
        if event["time"] > idle_time and event["channel"] == 0
    )
    print(
        f"{copy_count} fourth copies of {len(custodians)} segments,"
        f" the last {(late_receptions[-1]['time'] - fault['time']) / 60e6:.1f} min after the peak,"
        f" {min(distances_m):.0f} to {max(distances_m):.0f} m from the farthest custodian,"
        f" {airtime_us / 1e3 / copy_count:.0f} ms of airtime each"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["repair", "distant"])
    parser.add_argument("directories", type=Path, nargs="+", help="outputs of ridgecast simulate")
    options = parser.parse_args()
    for directory in options.directories:
        if options.kind == "repair":
            print_repair_time(read_events(directory))
        else:
            print_distant_copies(read_events(directory), directory)


if __name__ == "__main__":
    main()

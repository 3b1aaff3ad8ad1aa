#!/usr/bin/python3 -B
"""Measures how fast real daemons replace a dead custodian's copies, when every pole has the card of
sd_card_model.cpp, with 15 MB/s and syncs of 50 ms.

Usage, as root: [SEGMENT_COUNT=800] repair_rate.py CHECKOUT. A segment takes 4 MB in $TMPDIR.
"""
import os
import shutil
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cases"))

from harness import case, synthetic_streams  # type: ignore[import]  # noqa: E402
from harness.sites import custody  # type: ignore[import]  # noqa: E402

CARD_MODEL = Path(__file__).resolve().parents[2] / "build/bench-bin/libsd_card_model.so"
SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", 800))
CUSTODIANS = ["p1", "p2", "p3"]
SPARE_POLES = ["p4", "p5", "p6"]


def read_card_counters(pole: str) -> tuple[int, ...]:
    """Returns the bytes synced, the syncs, the longest blocked read of the event loop in
    microseconds, and the busy microseconds."""
    values = struct.unpack("11q", Path(f"{pole}.card").read_bytes())
    return values[1], values[2], values[8], values[10]


def measure_repair(checkout: Path, _is_control: bool) -> None:
    with custody.CustodySite(checkout, ["crew", *CUSTODIANS, *SPARE_POLES]) as site:
        site.start_nodes("crew", *CUSTODIANS)
        synthetic_streams.publish_stream("crew", "/h/main", SEGMENT_COUNT)
        case.wait_for_condition(
            lambda: site.list_publications("crew")[0]["is_safe_to_leave"], 600, "the hand-over"
        )
        # Copies that the custodians have not yet confirmed to each other would be repaired early.
        time.sleep(30)
        total_bytes = site.get_status("p1")["custody_used_bytes"]
        site.stop_nodes("crew", *CUSTODIANS)
        for node in ("crew", "p1"):
            shutil.rmtree(node)
        poles = [*CUSTODIANS[1:], *SPARE_POLES]
        for pole in poles:
            variables = [f"LD_PRELOAD={CARD_MODEL}", f"SD_COUNTERS={pole}.card", "SD_MB_S=15"]
            site.start_nodes(pole, wrapper=["env", *variables])

        def sum_copied_bytes() -> int:
            return sum(site.get_status(pole)["custody_used_bytes"] for pole in SPARE_POLES)

        case.wait_for_condition(sum_copied_bytes, 300, "the first copy")
        start_time = time.monotonic()
        start_counters = {pole: read_card_counters(pole) for pole in poles}
        case.wait_for_condition(lambda: sum_copied_bytes() >= total_bytes, 900, "all copies", 0.5)
        duration_s = time.monotonic() - start_time
        for pole in poles:
            counters = read_card_counters(pole)
            synced_bytes, sync_count, _, busy_us = (
                end - start for start, end in zip(start_counters[pole], counters)
            )
            print(
                f"{pole}: holds {site.get_status(pole)['custody_used_bytes'] / 1e6:.0f} MB,"
                f" wrote {synced_bytes / 1e6:.0f} MB in {sync_count} syncs,"
                f" card busy {busy_us / 1e6 / duration_s:.0%},"
                f" event loop blocked for at most {counters[2] / 1e3:.0f} ms"
            )
        rate = total_bytes / 1e6 / duration_s
        print(f"{total_bytes / 1e6:.0f} MB in {duration_s:.1f} s: {rate:.1f} MB/s")


case.run_case(measure_repair)

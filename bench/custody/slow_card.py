#!/usr/bin/python3 -B
"""Hands two feeds over to real daemons whose every sync takes 1 s, and counts their syncs.

Usage, as root: slow_card.py CHECKOUT
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cases"))

from harness import case, synthetic_streams  # type: ignore[import]  # noqa: E402
from harness.sites import custody  # type: ignore[import]  # noqa: E402

POLES = [f"p{index}" for index in range(1, 6)]
DURATION_S = 120


def measure_handover(checkout: Path, _is_control: bool) -> None:
    with custody.CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        for pole in POLES:
            site.inject_disk_fault(pole, "fsync,fdatasync", "delay_exit=1000000")
        for name in ("/h/main", "/h/river"):
            synthetic_streams.LiveFeed("crew", name, [300, 450, 750, 1500])
        time.sleep(DURATION_S)
        statuses = site.list_publications("crew")
        for key in ("segment_count", "base_acknowledged_count", "fully_acknowledged_count"):
            print(f"{key}: {sum(status[key] for status in statuses)}")
        for pole in POLES:
            stored_count = sum(
                len(site.list_stored_segments(pole, status["stream"]["id"])) for status in statuses
            )
            sync_count = Path(f"{pole}.strace").read_text().count("sync(")
            print(f"{pole}: {stored_count} whole segments, {sync_count} syncs")


case.run_case(measure_handover)

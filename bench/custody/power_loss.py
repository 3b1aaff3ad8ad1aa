#!/usr/bin/python3 -B
"""Cuts the power of real daemons in the middle of a repair and of a distant copy, with the loss of
their unsynced writes, and then compares every byte that each new copy serves alone.

Usage, as root: power_loss.py CHECKOUT. It takes about ten minutes.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cases"))

from harness import case  # type: ignore[import]  # noqa: E402
from harness.sites import power_loss  # type: ignore[import]  # noqa: E402

NEAR_POLES = ["p1", "p2", "p3", "p4"]
FAR_POLES = ["p5", "p6", "p7", "p8"]
POLES = NEAR_POLES + FAR_POLES


def detect_fault(checkout: Path, _is_control: bool) -> list[str]:
    """The near poles are all linked, and the far ones form a chain from p4."""
    links = [(a, b) for a in ["crew", *NEAR_POLES] for b in NEAR_POLES if a < b]
    links += list(zip(["p4", *FAR_POLES], FAR_POLES))
    with power_loss.PowerLossSite(checkout, ["crew", *POLES], links) as site:
        site.hand_over_clip(NEAR_POLES[:3], segment_count=400)
        site.start_nodes("p4", *FAR_POLES)
        site.stop_nodes("p1")
        poles = POLES[1:]
        site.interrupt_copy("p4", [["p4"], poles])
        site.interrupt_copy("p8", [["p8"], ["p2", "p3", "p4"]])
        site.cut_power(poles)
        faults = [
            f"{pole} has {site.count_segments(pole)} segments"
            for pole in FAR_POLES[:-1]
            if site.count_segments(pole) > 0
        ]
        site.stop_nodes(*poles)
        for pole in ("p2", "p3", "p4", "p8"):
            faults += site.list_copy_faults(pole)
        return faults


case.run_case(detect_fault)

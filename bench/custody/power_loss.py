#!/usr/bin/python3 -B
"""Cuts the power of real daemons in the middle of a repair and of a distant copy, with the loss of
their unsynced writes, and then compares every byte that each new copy serves alone.

Usage, as root: power_loss.py CHECKOUT. It takes about ten minutes.
"""
import signal
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cases"))

from harness import case, disks, synthetic_streams  # type: ignore[import]  # noqa: E402
from harness.sites import custody  # type: ignore[import]  # noqa: E402

NAME = "/h/main"
SEGMENT_COUNT = 400
LAYER_KBPS = [100, 100, 200, 400]
NEAR_POLES = ["p1", "p2", "p3", "p4"]
FAR_POLES = ["p5", "p6", "p7", "p8"]
POLES = NEAR_POLES + FAR_POLES


class PowerLossRun:
    """The near poles are all linked, and the far ones form a chain from p4."""

    def __init__(self, site: Any) -> None:
        self.site = site
        self.disks = {pole: disks.LoopDisk(pole, 1024) for pole in POLES}
        site.start_nodes("crew", *NEAR_POLES[:3])
        self.stream = synthetic_streams.publish_stream(
            "crew", NAME, SEGMENT_COUNT, "clip", LAYER_KBPS
        )
        case.wait_for_condition(
            lambda: site.list_publications("crew")[0]["is_safe_to_leave"], 120, "the hand-over"
        )
        site.stop_nodes("crew")

    def count_segments(self, pole: str) -> int:
        return len(self.site.list_stored_segments(pole, self.stream["id"]))

    def cut_power(self, poles: list[str]) -> None:
        for pole in poles:
            self.site.daemons[pole].send_signal(signal.SIGSTOP)
        for pole in poles:
            self.disks[pole].drop_unsynced_writes()
        self.site.stop_nodes(*poles)
        for pole in poles:
            self.disks[pole].remount_image()
        self.site.start_nodes(*poles)

    def interrupt_copy(self, target: str, cut_pole_lists: list[list[str]]) -> None:
        """Cuts the power of each list in turn, once `target` has stored 40 further segments."""
        count = 0
        for poles in cut_pole_lists:
            case.wait_for_condition(
                lambda: self.count_segments(target) >= count + 40, 600, f"copies on {target}", 0.05
            )
            case.require_condition(self.count_segments(target) < SEGMENT_COUNT, "a partial copy")
            self.cut_power(poles)
            count = self.count_segments(target)
            case.log_event(f"{target} has {count} segments after the power loss of {poles}")
        case.wait_for_condition(
            lambda: self.count_segments(target) == SEGMENT_COUNT, 600, f"all copies on {target}"
        )

    def list_wrong_segments(self, pole: str) -> list[int]:
        request = {"name": self.stream["versioned_name"], "is_playback": False, "timeout": 10}
        with self.site.connect_client(pole) as client:
            return [
                number
                for number in range(SEGMENT_COUNT)
                if client.call_method("fetch_segment", segment=number, layer_count=4, **request)[1]
                != synthetic_streams.create_layers(NAME, number, LAYER_KBPS)
            ]


def detect_fault(checkout: Path, _is_control: bool) -> list[str]:
    links = [(a, b) for a in ["crew", *NEAR_POLES] for b in NEAR_POLES if a < b]
    links += list(zip(["p4", *FAR_POLES], FAR_POLES))
    with custody.CustodySite(checkout, ["crew", *POLES], links) as site:
        run = PowerLossRun(site)
        site.start_nodes("p4", *FAR_POLES)
        site.stop_nodes("p1")
        poles = POLES[1:]
        run.interrupt_copy("p4", [["p4"], poles])
        run.interrupt_copy("p8", [["p8"], ["p2", "p3", "p4"]])
        run.cut_power(poles)
        faults = [
            f"{pole} has {run.count_segments(pole)} segments"
            for pole in FAR_POLES[:-1]
            if run.count_segments(pole) > 0
        ]
        site.stop_nodes(*poles)
        for pole in ("p2", "p3", "p4", "p8"):
            site.start_nodes(pole)
            if numbers := run.list_wrong_segments(pole):
                faults.append(f"{pole} lacks or has altered the segments {numbers}")
            site.stop_nodes(pole)
        return faults


case.run_case(detect_fault)

#!/usr/bin/python3 -B
"""EXP6: a repeated `export` replaces its incomplete file with a shorter one if FILE.partial is
damaged.
p1-p3 hold the start of a feed, and p4-p6 the rest. The first run reaches only p1-p3. Two files in
FILE.partial are then emptied, as a power loss does to unsynced files, and the second run reaches no
custodian. With --control, nothing is damaged.
"""
import glob
import os

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges, read_frame_numbers

FIRST_POLES, SECOND_POLES = ("p1", "p2", "p3"), ("p4", "p5", "p6")
EXPORT = ("export", "/h/live", "--copy", "--timeout", 3, "-o", "feed.mkv")


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, ["camera", "laptop", *FIRST_POLES, *SECOND_POLES]) as site:
        site.start_nodes("camera", "laptop", *FIRST_POLES)
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", 16), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 3
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes(*FIRST_POLES)
        site.start_nodes(*SECOND_POLES)
        assert site.finish_cli(publish).returncode == 0
        site.stop_nodes("camera", *SECOND_POLES)
        site.start_nodes(*FIRST_POLES)
        assert site.run_cli("p1", *EXPORT).returncode == 3
        expected = read_frame_numbers("feed.mkv")
        site.stop_nodes(*FIRST_POLES)
        for path in [] if is_control else sorted(glob.glob("feed.mkv.partial/*.segment"))[:2]:
            os.truncate(path, 0)
        site.run_cli("laptop", *EXPORT)
        observed = read_frame_numbers("feed.mkv")
        if set(expected) <= set(observed):
            return []
        return [
            f"without --force, a file with frames {format_ranges(expected)} became"
            f" {format_ranges(observed)}"
        ]


run_case(detect_fault)

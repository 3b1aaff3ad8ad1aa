#!/usr/bin/python3 -B
"""EXP8, EXP4: `export --all` exits 0 without an acknowledged feed if one custodian has a new
disk and two are off.
The camera loses power, so the feed has no signed end. With --control, p3 keeps its disk.
"""
import glob
import shutil

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

ACKNOWLEDGED_SEGMENT_COUNT = 4


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", 60), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= ACKNOWLEDGED_SEGMENT_COUNT
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes("camera", "p3")
        publish.kill()
        if not is_control:
            shutil.rmtree("p3")
        site.start_nodes("p3")
        site.stop_nodes("p1", "p2")
        export = site.run_cli("p3", "export", "--all", "--copy", "--timeout", 5, "-o", "archive")
        if export.returncode != 0:
            return [] if export.returncode == 3 else [f"exit {export.returncode}; expected 3"]
        observed = [
            number
            for path in sorted(glob.glob("archive/*.mkv"))
            for number in read_frame_numbers(path)
        ]
        if set(observed) >= set(range(ACKNOWLEDGED_SEGMENT_COUNT * 2 * FRAME_RATE)):
            return []
        site.start_nodes("p1", "p2")
        stored = site.export_frame_numbers("p1", "/h/live")
        return [
            f"exit 0 with frames {format_ranges(observed)}; p1 and p2 hold {format_ranges(stored)}"
        ]


run_case(detect_fault)

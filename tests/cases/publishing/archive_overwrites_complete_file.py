#!/usr/bin/python3 -B
"""EXP6, EXP7: `export --all` replaces a complete video file with a shorter one, without --force.

The first half of a feed is in custody on p1-p3 and the second on p4-p6. strace kills the export
when it creates the .json of the finished video file. Then p4-p6 go off and the command is repeated.
With --control, the first export is not killed.
"""
import glob
import os

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

FIRST_POLES, SECOND_POLES, DURATION_S = ("p1", "p2", "p3"), ("p4", "p5", "p6"), 16
EXPORT = ("export", "--all", "--copy", "--timeout", 3, "-o")


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, ["camera", *FIRST_POLES, *SECOND_POLES]) as site:
        site.start_nodes("camera", *FIRST_POLES)
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", DURATION_S), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 2
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes(*FIRST_POLES)
        site.start_nodes(*SECOND_POLES)
        assert site.finish_cli(publish).returncode == 0
        site.stop_nodes("camera")
        site.start_nodes(*FIRST_POLES)

        wait_for_condition(
            lambda: site.run_cli("p4", *EXPORT, "reference", is_quiet=True).returncode == 0
        )
        path = "archive/" + os.path.basename(*glob.glob("reference/*.mkv"))
        wrapper = (
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-P",
            f"{path}.json.partial",
            "-P",
            f"{path}.json",
            "-e",
            "trace=openat",
            "-e",
            "inject=openat:signal=KILL",
        )
        site.run_cli("p4", *EXPORT, "archive", wrapper=() if is_control else wrapper)
        if not os.path.exists(path):
            assert not is_control
            return []  # The description is written before the video file gets its name.
        expected = read_frame_numbers(path)
        assert len(expected) == DURATION_S * FRAME_RATE, format_ranges(expected)

        site.stop_nodes(*SECOND_POLES)
        site.run_cli("p1", *EXPORT, "archive")
        observed = sorted(
            {
                number
                for path in glob.glob("archive/*.mkv*")
                if os.path.isfile(path) and ".json" not in path
                for number in read_frame_numbers(path)
            }
        )
        if observed == expected:
            return []
        return [
            f"the archive had frames {format_ranges(expected)}; after the second run it has"
            f" {format_ranges(observed)}"
        ]


run_case(detect_fault)

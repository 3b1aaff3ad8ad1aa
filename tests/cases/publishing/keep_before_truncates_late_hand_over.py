#!/usr/bin/python3 -B
"""DIR13, EXP8: `revoke --keep-before now` cuts off video that was already in custody, and
`export --all` exits 0.
A camera records 40 s with no pole in range, and its daemon restarts, which leaves that version with
no signed end. The poles then take custody of everything and `publish` exits 0. With --control, the
poles are in range from the start.
"""
import glob
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

POLES, DURATION_S, FIRST_VERSION_SEGMENT_COUNT = ("p1", "p2", "p3"), 46, 20


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes("camera", *(POLES if is_control else ()))
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", DURATION_S), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["segment_count"] >= FIRST_VERSION_SEGMENT_COUNT
                for status in site.list_publications("camera")
            ),
            90,
        )
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        site.start_nodes("camera", *(() if is_control else POLES))
        assert site.finish_cli(publish).returncode == 0
        site.stop_nodes("camera")
        expected = site.export_frame_numbers("p1", "/h/live")
        assert expected == list(range(DURATION_S * FRAME_RATE)), format_ranges(expected)
        time.sleep(3)

        assert (
            site.run_cli("p1", "revoke", "keys/camera.cert", "--keep-before", "now").returncode == 0
        )
        export = site.run_cli("p1", "export", "--all", "--copy", "--timeout", 5, "-o", "archive")
        observed = sorted(
            number for path in glob.glob("archive/*.mkv") for number in read_frame_numbers(path)
        )
        if observed == expected:
            return []
        return [
            f"frames {format_ranges(expected)} were in custody before the cutoff; export --all "
            f"exits {export.returncode} with {format_ranges(observed)}"
        ]


run_case(detect_fault)

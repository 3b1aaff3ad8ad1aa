#!/usr/bin/python3 -B
"""PUB7: after its daemon stalls for over 40 s, `publish --live` publishes one segment twice.

The camera's daemon gets SIGSTOP for 45 s; with --control, for 10 s.
"""
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges

DURATION_S = 20


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", DURATION_S), "--live"
        )
        wait_for_condition(
            lambda: any(status["segment_count"] >= 2 for status in site.list_publications("camera"))
        )
        time.sleep(0.3)
        site.daemons["camera"].send_signal(signal.SIGSTOP)
        time.sleep(10 if is_control else 45)
        site.daemons["camera"].send_signal(signal.SIGCONT)
        assert site.finish_cli(publish).returncode == 0
        time.sleep(1)
        expected, observed = list(range(DURATION_S * FRAME_RATE)), site.export_frame_numbers(
            "p1", "/h/live"
        )
        if observed == expected:
            return []
        return [
            f"publish and get exit 0; expected frames {format_ranges(expected)}, observed"
            f" {format_ranges(observed)}"
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""PUB5: `publish --live` ignores a SIGTERM that follows Ctrl-C.

Only two poles run, so the wait for custody does not end. With --control, both signals are SIGINT.
"""
import signal
import subprocess
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, ("camera", "p1", "p2")) as site:
        site.start_nodes()
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("input.mp4", 4),
            "--live",
            "--loop",
        )
        wait_for_condition(
            lambda: any(status["segment_count"] >= 1 for status in site.list_publications("camera"))
        )
        publish.send_signal(signal.SIGINT)
        time.sleep(2)
        assert publish.poll() is None, "expected publish to wait for custody after the first signal"
        publish.send_signal(signal.SIGINT if is_control else signal.SIGTERM)
        try:
            publish.wait(10)
        except subprocess.TimeoutExpired:
            return ["publish still runs 10 s after the second signal"]
        return []


run_case(detect_fault)

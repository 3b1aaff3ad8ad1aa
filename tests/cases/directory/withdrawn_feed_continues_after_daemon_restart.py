#!/usr/bin/python3 -B
"""The withdrawal of a running feed must stop its `publish` with status 1.

Trigger: the camera's daemon is restarting while the withdrawal spreads. Control: it stays up.
"""
import signal
import time
from harness.case import run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        if not is_control:
            site.stop_nodes("camera", signal_number=signal.SIGTERM)
        time.sleep(5)
        site.run_checked("p1", "withdraw", NAME, "--erase", "--yes")
        time.sleep(2)
        if not is_control:
            site.start_nodes("camera")
        wait_until(lambda: publisher.poll() is not None, 30)
        http_status = site.fetch_path("p2", f"/hls{NAME}/index.m3u8").status
        if (publisher.poll(), http_status) == (1, 410):
            return []
        return [
            f"publish has exit status {publisher.poll()} (expected 1), and the gateway answers "
            f"{http_status} (expected 410); states: {site.list_states('p2')}"
        ]


run_case(detect_fault)

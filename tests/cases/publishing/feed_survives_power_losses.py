#!/usr/bin/python3 -B
"""PUB1, PUB7: the camera's disk drops its unsynced writes three times while `publish --live`
runs.

The second loss comes while the daemon takes the backlog, with no pole in range, and the third
near the end of the input. Expected: exit 0, and each frame exactly once. --control stops the
daemon cleanly.
"""
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.disks import LoopDisk
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

POLES, DURATION_S = ("p1", "p2", "p3"), 36


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        disk = LoopDisk("camera")
        site.start_nodes()

        def wait_for_publication(predicate):
            wait_for_condition(
                lambda: any(map(predicate, site.list_publications("camera"))), 60, interval_s=0.01
            )

        def cut_power():
            if is_control:
                return site.stop_nodes("camera", signal_number=signal.SIGTERM)
            # The daemon goes on accepting segments that its disk never gets.
            disk.drop_unsynced_writes()
            time.sleep(3)
            site.stop_nodes("camera")
            disk.remount_image()

        path = create_numbered_video("input.mp4", DURATION_S)
        publish = site.spawn_cli("camera", "publish", "/h/live", path, "--live", "--timeout", 90)
        wait_for_publication(lambda status: status["fully_acknowledged_count"] >= 2)
        site.stop_nodes(*POLES)
        cut_power()
        time.sleep(12)
        site.start_nodes("camera")
        wait_for_condition(lambda: len(site.list_publications("camera")) >= 2, interval_s=0.01)
        cut_power()
        site.start_nodes("camera")
        time.sleep(10)
        cut_power()
        site.start_nodes()
        if site.finish_cli(publish).returncode != 0:
            return ["publish failed, although it could have sent the lost segments again"]
        site.stop_nodes("camera")
        site.run_cli("p1", "export", "/h/live", "--copy", "--timeout", 5, "-o", "feed.mkv")
        expected, observed = list(range(DURATION_S * FRAME_RATE)), read_frame_numbers("feed.mkv")
        return [] if observed == expected else [f"exit 0 with frames {format_ranges(observed)}"]


run_case(detect_fault)

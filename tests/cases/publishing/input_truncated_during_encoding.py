#!/usr/bin/python3 -B
"""PUB4: a Matroska file that is truncated while `publish` encodes it is published in part, with
exit 0.
A recorder does this when it starts the next take at the same path. With --control, the file is
unchanged.
"""
import os
import random

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges

DURATION_S = 60


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        # One CPU limits how far the encoder reads ahead.
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/clip",
            create_numbered_video("take.mkv", DURATION_S),
            "--digests",
            "digests",
            wrapper=("taskset", "-c", random.choice(list(os.sched_getaffinity(0)))),
        )
        wait_for_condition(
            lambda: os.path.exists("digests") and os.path.getsize("digests"),
            description="the first encoded segment",
            interval_s=0.01,
        )
        if not is_control:
            os.truncate("take.mkv", 0)
        if site.finish_cli(publish).returncode != 0:
            assert not is_control
            return []
        observed = site.export_frame_numbers("p1", "/h/clip")
        if len(observed) == DURATION_S * FRAME_RATE:
            return []
        return [f"exit 0 with frames {format_ranges(observed)} of 0-{DURATION_S * FRAME_RATE - 1}"]


run_case(detect_fault)

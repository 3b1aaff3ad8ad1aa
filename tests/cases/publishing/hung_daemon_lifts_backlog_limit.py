#!/usr/bin/python3 -B
"""While its daemon hangs, `publish --live` queues video beyond its limit of 20 minutes.

Expected: status 1 within 23 minutes, as with a daemon that is down. --control kills the daemon.
"""
import signal
import subprocess
import time

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = ("--live", "--loop", "--preset", "light")
        publish = site.spawn_cli(
            "camera", "publish", "/h/feed", create_numbered_video("a.mp4", 4), *options
        )
        time.sleep(8)
        site.daemons["camera"].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        try:
            status = publish.wait(23 * 60)
        except subprocess.TimeoutExpired:
            return ["`publish` still runs after 23 minutes"]
        return [] if status == 1 else [f"status {status}"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""After `revoke --keep-before` cuts a feed, a dead pole's copies of the kept part are never
replaced.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. A camera publishes a feed of 42 s to three poles. Two empty poles then start.
  2. Follow docs/stolen-devices.md: revoke the camera's key with --keep-before a time
  6 s
     into the feed. With --control the time is 30 s into it, which cuts off fewer than 16 segments.
  3. Two custodians die. The third dies 100 s later.
Expected (docs/design/custody.md): empty poles get the kept segments after 60 s, so the feed still
plays. Observed: no copy is made, and the feed, which `ls --all` lists as active, is lost.
"""
import signal
import time

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/hartwell/live/main"
CUSTODIANS = ["p1", "p2", "p3"]
EMPTY_POLES = ["p4", "p5"]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, CUSTODIANS + EMPTY_POLES, ["camera"]) as site:
        site.provision_site()
        site.start_nodes(*CUSTODIANS, "camera")
        site.wait_for_routes("camera", 3)
        video_name = create_video("stage.y4m", 4)
        started_at = time.time()
        site.run_checked(
            "camera",
            "publish",
            FEED_NAME,
            video_name,
            "--live",
            "--loop",
            "--duration",
            "42s",
            "--preset",
            "light",
        )
        site.stop_nodes("camera")
        site.start_nodes(*EMPTY_POLES)
        time.sleep(12)
        cutoff = time.strftime(
            "%Y-%m-%d %H:%M:%S UTC", time.gmtime(started_at + (30 if is_control else 6))
        )
        site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff)
        time.sleep(2)
        expected_digests = require_condition(
            site.fetch_digests("p1", FEED_NAME, is_quiet=False),
            "the kept segments cannot be fetched",
        )

        site.stop_nodes("p1", "p2", signal_number=signal.SIGKILL)
        time.sleep(100)
        print(
            "custody_used_bytes of p4 and p5:",
            [site.get_status(pole)["custody_used_bytes"] for pole in EMPTY_POLES],
        )
        site.stop_nodes("p3", signal_number=signal.SIGKILL)
        site.run_cli("p4", "ls", "--all")
        return site.fetch_digests("p4", FEED_NAME, is_quiet=False) != expected_digests


run_case(detect_fault)

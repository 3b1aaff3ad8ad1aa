#!/usr/bin/python3 -B
"""When the later of two cameras ends its feed, HLS viewers must move back to the first camera.

Trigger: the second camera's `publish` gets SIGINT. Control: that camera loses its route instead.
The playlist is polled 10 times a second, as by 20 players on one gateway. There are up to five
rounds, because the outcome depends on the phase of the first camera's segments.
"""
import re
import signal
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        first_publisher = site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 3)
        playlist_path = site.fetch_path("p3", f"/hls{NAME}/index.m3u8").body.decode().split()[-1]

        def fetch_listed_version():
            return max(
                map(
                    int, re.findall(rb"v=(\d+)/\d+\.m4s", site.fetch_path("p3", playlist_path).body)
                ),
                default=0,
            )

        for round_index in range(1 if is_control else 5):
            first_version = require_condition(fetch_listed_version(), "the playlist has no segment")
            second_publisher = site.start_feed("spare", NAME, seed=1)
            require_condition(
                wait_until(lambda: fetch_listed_version() > first_version),
                "the playlist did not move to the second camera",
            )
            second_version = site.wait_for_acknowledgements("spare", NAME, 3)["stream"]["version"]
            time.sleep(0.7 * round_index)
            if is_control:
                site.partition_nodes("spare")
            else:
                second_publisher.send_signal(signal.SIGINT)
            if not wait_until(
                lambda: fetch_listed_version() > second_version, 70 if is_control else 20, 0.1
            ):
                require_condition(first_publisher.poll() is None, "the first camera stopped")
                site.run_cli("p3", "ls")
                last_line = site.fetch_path("p3", playlist_path).body.decode().split()[-1]
                return [
                    "the playlist did not move back to the running camera; its last line is"
                    f" {last_line}"
                ]
            log_event("the playlist moved back")
        return []


run_case(detect_fault)

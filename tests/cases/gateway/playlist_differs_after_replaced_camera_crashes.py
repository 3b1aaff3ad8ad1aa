#!/usr/bin/python3 -B
"""Poles number one live playlist differently once a replaced camera has lost power and returned.

Camera b takes over from camera a, which runs on for 20 s. A player follows the playlist at p1 and
then asks p2. --control ends a's `publish` with SIGINT instead of the power loss. AREA: gateway.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import find_numbering_difference, parse_playlist

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["a", "b", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 4)
        first_camera = site.start_camera("a", FEED, video_path)
        first_stream = site.wait_for_stream("p1", FEED, 2)
        playlist_path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]

        def follow_playlist(duration_s):
            for _ in range(duration_s):
                site.fetch_path("p1", playlist_path)
                time.sleep(1)

        follow_playlist(2)
        site.start_camera("b", FEED, video_path)
        follow_playlist(20)
        if is_control:
            first_camera.send_signal(signal.SIGINT)
        else:
            first_camera.kill()
            site.stop_nodes("a")
            site.start_nodes("a")
        follow_playlist(36)
        require_condition(
            site.describe_stream("p2", first_stream["versioned_name"])["segment_count"],
            "the first version has no end",
        )
        old, new = (parse_playlist(site.fetch_path(n, playlist_path).body) for n in ("p1", "p2"))
        log_event("p1:", old.get_end_sequence(), old.uris[-1])
        log_event("p2:", new.get_end_sequence(), new.uris[-1])
        return find_numbering_difference(old, new)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""Two poles can number a live playlist differently by one if a takeover meets a segment boundary.

Camera b starts a whole number of segments after camera a. A player follows the playlist at p1 and
then asks p2. The fault is rare. --control starts b half a segment later. AREA: gateway.
"""
import time

from harness.case import run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import find_numbering_difference, parse_playlist

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["a", "b", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 4)
        site.start_camera("a", FEED, video_path)
        first_stream = site.wait_for_stream("p1", FEED, 2)
        path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]

        def follow_playlist(duration_s):
            for _ in range(duration_s):
                site.fetch_path("p1", path)
                time.sleep(1)

        follow_playlist(3 if is_control else 2)
        site.start_camera("b", FEED, video_path)
        follow_playlist(10)
        site.wait_for_stream("p2", FEED, 1, [first_stream["id"]])
        old, new = (parse_playlist(site.fetch_path(pole, path).body) for pole in ("p1", "p2"))
        return find_numbering_difference(old, new, max_shift=0)


run_case(detect_fault)

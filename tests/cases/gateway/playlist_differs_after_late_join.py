#!/usr/bin/python3 -B
"""Two poles number a live playlist differently if its players joined a version late.

A spare camera begins 16 s before it comes into range. --control starts it in range. AREA: gateway.
"""
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import find_numbering_difference, parse_playlist

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    links = [("c", "p1"), ("p1", "p2"), ("p2", "p3"), ("p3", "spare")]
    with GatewaySite(checkout, ["c", "spare", "p1", "p2", "p3"], links) as site:

        def follow_playlist(duration_s):
            for _ in range(duration_s // 2):
                time.sleep(2)
                site.fetch_path("p1", path)

        site.start_nodes()
        video_path = create_grey_video("a.y4m", 4)
        site.start_camera("c", FEED, video_path)
        first = site.wait_for_stream("p1", FEED, 3)
        path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        if not is_control:
            site.stop_nodes("p3")
        site.start_camera("spare", FEED, video_path)
        follow_playlist(16)
        if not is_control:
            site.start_nodes("p3")
        site.wait_for_stream("p1", FEED, 1, [first["id"]])
        follow_playlist(6)
        before, after = (parse_playlist(site.fetch_path(pole, path).body) for pole in ("p1", "p2"))
        log_event(before.uris[-1], after.uris[-1])
        return find_numbering_difference(before, after)


run_case(detect_fault)

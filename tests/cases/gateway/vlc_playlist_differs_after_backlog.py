#!/usr/bin/python3 -B
"""Two poles give VLC different numbers after one of them has skipped a camera's backlog.

The camera's daemon is down for 18 s. --control sends another User-Agent. AREA: gateway.
"""
import time

from harness.case import run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live"


def detect_fault(checkout, is_control):
    headers = {"User-Agent": "Lavf/59" if is_control else "VLC/3.0"}
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:

        def fetch_end_sequence(pole):
            return parse_playlist(site.fetch_path(pole, uri, headers).body).get_end_sequence()

        site.start_nodes()
        site.start_camera("camera", FEED, create_grey_video("a.y4m", 2))
        site.wait_for_stream("p1", FEED, 2)
        uri = site.fetch_path("p1", f"/hls{FEED}/index.m3u8", headers).body.decode().split()[-1]
        for change_node, duration_s in ((site.stop_nodes, 18), (site.start_nodes, 10)):
            change_node("camera")
            for _ in range(duration_s):
                site.fetch_path("p1", uri, headers)
                time.sleep(1)
        before, other, after = map(fetch_end_sequence, ("p1", "p2", "p1"))
        if not before - 1 <= other <= after + 1:
            return f"p1 lists up to {after}, p2 to {other}"


run_case(detect_fault)

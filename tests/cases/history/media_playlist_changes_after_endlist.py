#!/usr/bin/python3 -B
"""`media.m3u8` of an ended feed with --retention changes after EXT-X-ENDLIST, if opened directly.

This is an open bug: GW3 promises that a playlist never changes after EXT-X-ENDLIST, and this one
loses its expired segments.
--control opens the URL that index.m3u8 names.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("feed.y4m", 20, amplitude=1)
        cluster.run_checked("c1", "publish", "/h/live", video, "--live", "--retention", 30)
        path = "/hls/h/live/media.m3u8"
        if is_control:
            path = cluster.fetch_path("p1", "/hls/h/live/index.m3u8")[2].decode().split()[-1]

        def fetch_playlist():
            status, _, body = cluster.fetch_path("p1", path)
            return body if status == 200 and b"#EXT-X-ENDLIST" in body else None

        first_playlist = require_condition(wait_until(fetch_playlist, 15, 1), "no EXT-X-ENDLIST")
        for _ in range(25):
            time.sleep(1)
            if (playlist := fetch_playlist()) not in (None, first_playlist):
                counts = [text.count(b"#EXTINF") for text in (first_playlist, playlist)]
                return f"{path} had {counts[0]} segments, and later {counts[1]}"


run_case(detect_fault)

#!/usr/bin/python3 -B
"""GW3: the VOD playlist of an ended feed with --retention changes after EXT-X-ENDLIST.

--control publishes without --retention.
"""
import time

from harness.case import run_case
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.run_checked(
            "c1",
            "publish",
            "/h/live",
            create_distinct_video("feed.y4m", 20, amplitude=1),
            "--live",
            *(() if is_control else ("--retention", 20)),
        )
        media_path = cluster.fetch_path("p1", "/hls/h/live/index.m3u8")[2].decode().split()[-1]
        first_playlist = cluster.fetch_path("p1", media_path)[2]
        time.sleep(10)
        status, _, second_playlist = cluster.fetch_path("p1", media_path)
        if (
            status == 200
            and b"#EXT-X-ENDLIST" in first_playlist
            and second_playlist != first_playlist
        ):
            return (
                f"{media_path} had {first_playlist.count(b'#EXTINF')} segments, and 10 s later"
                f" {second_playlist.count(b'#EXTINF')}"
            )


run_case(detect_fault)

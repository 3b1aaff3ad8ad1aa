#!/usr/bin/python3 -B
"""After another player has followed /hlsNAME/media.m3u8, it lists only the end of the recording.

The feed is longer than `rewind_s`. A clip that then replaces it is also hidden for up to 30 s.
--control leaves out the other player. AREA: gateway.
"""
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"
PATH = f"/hls{FEED}/media.m3u8?rewind_s=10"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("c", FEED, video_path, "--duration", "24")
        site.wait_for_stream("p1", FEED)
        while not is_control and not parse_playlist(site.fetch_path("p1", PATH).body).has_ended:
            time.sleep(2)
        camera.wait(60)
        time.sleep(2)
        faults = []
        feed = site.describe_stream("p1", FEED)
        playlist = parse_playlist(site.fetch_path("p1", PATH).body)
        log_event(f"{len(playlist.uris)} of {feed['segment_count']}, ENDLIST: {playlist.has_ended}")
        if len(playlist.uris) < feed["segment_count"]:
            faults.append(f"{len(playlist.uris)} of {feed['segment_count']} segments are listed")
        site.publish_file("c", FEED, video_path)
        clip_name = site.wait_for_stream("p1", FEED, 1, [feed["id"]])["versioned_name"]
        started_at = time.monotonic()
        while (delay_s := time.monotonic() - started_at) < 45:
            if clip_name in site.fetch_path("p1", PATH).body.decode():
                break
            time.sleep(0.5)
        if delay_s > 5:
            faults.append(f"the replaced feed is served for {delay_s:.0f} s after the clip")
        return "; ".join(faults)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""HLS players get EXT-X-ENDLIST when a second camera stops, although the first still runs.
Four players share the gateway, each reloading the playlist every 2 s. --control leaves both
cameras on.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"
RELOAD_INTERVAL_S = 2 / 4


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "spare", "p1", "p2", "p3"]) as site:

        def reload_playlist(duration_s):
            deadline, playlist = time.monotonic() + duration_s, None
            while time.monotonic() < deadline:
                if (response := site.fetch_path("p3", path)).status == 200:
                    playlist = parse_playlist(response.body)
                time.sleep(RELOAD_INTERVAL_S)
            return require_condition(playlist, f"{path} gave no playlist")

        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 10)
        first_camera = site.start_camera("c", FEED, video_path)
        first_name = site.wait_for_stream("p3", FEED, 4)["versioned_name"]
        path = site.fetch_path("p3", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        ffmpeg = site.spawn_process(
            [
                "ffmpeg",
                "-v",
                "quiet",
                "-i",
                f"{site.get_gateway_url('p3')}/hls{FEED}/index.m3u8",
                "-c",
                "copy",
                "-f",
                "null",
                "-",
            ]
        )
        reload_playlist(4)
        second_camera = site.start_camera("spare", FEED, video_path)
        require_condition(
            first_name not in reload_playlist(10).uris[-1],
            "the playlist has not moved to the second camera",
        )
        if not is_control:
            second_camera.send_signal(signal.SIGINT)
        playlist = reload_playlist(15)
        stream = site.describe_stream("p3", FEED)
        require_condition(
            first_camera.poll() is None and stream["segment_count"] is None,
            "the name has no running feed",
        )
        log_event("last segment:", playlist.uris[-1], "; exit status of ffmpeg:", ffmpeg.poll())
        if playlist.has_ended:
            return f"the playlist has EXT-X-ENDLIST while {stream['versioned_name']} is running"


run_case(detect_fault)

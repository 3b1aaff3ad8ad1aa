#!/usr/bin/python3 -B
"""/hlsNAME/media.m3u8 restarts its sequence numbers and timestamps when the camera restarts.

One gateway runs throughout. --control polls the URL that index.m3u8 names, which has `from=`.
"""
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"
POLL_DURATION_S = 24


def count_frames(path):
    with open(path) as file:
        return sum(line.startswith("0,") for line in file)


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 10)
        camera = site.start_camera("c", FEED, video_path)
        first_stream = site.wait_for_stream("p3", FEED, 14)
        path = f"/hls{FEED}/media.m3u8"
        if is_control:
            path = site.fetch_path("p3", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        site.spawn_process(
            [
                "ffmpeg",
                "-v",
                "quiet",
                "-i",
                site.get_gateway_url("p3") + path,
                "-c",
                "copy",
                "-flush_packets",
                "1",
                "-f",
                "framecrc",
                "frames.txt",
            ]
        )
        time.sleep(6)
        response = site.fetch_path("p3", path)
        if "Location" in response.headers:
            path = response.headers["Location"]
            response = site.fetch_path("p3", path)
        playlist = parse_playlist(response.body)
        uris = dict(enumerate(playlist.uris, playlist.first_sequence))
        camera.kill()
        site.start_camera("c", FEED, video_path)
        site.wait_for_stream("p3", FEED, 1, [first_stream["id"]])
        frame_count, faults = count_frames("frames.txt"), []
        for _ in range(POLL_DURATION_S // 2):
            time.sleep(2)
            playlist = parse_playlist(site.fetch_path("p3", path).body)
            for sequence, uri in enumerate(playlist.uris, playlist.first_sequence):
                if uris.setdefault(sequence, uri) != uri:
                    faults.append(
                        f"media sequence number {sequence} was {uris[sequence]} and is now {uri}"
                    )
        require_condition(
            first_stream["versioned_name"] not in playlist.uris[-1] or playlist.has_ended,
            "the playlist has no segment of the second version",
        )
        log_event(
            f"ffmpeg read {count_frames('frames.txt') - frame_count} frames in the "
            f"{POLL_DURATION_S} s after the restart, of about {30 * POLL_DURATION_S}"
        )
        return faults and faults[0]


run_case(detect_fault)

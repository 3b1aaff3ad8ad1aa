#!/usr/bin/python3 -B
"""One client's playlist requests make another player's live playlist jump back.
After a camera restart, the client requests media.m3u8?from=VERSION for 130 replays, under both
their names. --control sends the same requests without `from`.
"""
import concurrent.futures
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"
REPLAY_COUNT = 130


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:

        def create_replay(index):
            site.run_checked(
                "c", "cut", "/h/source", f"/h/replay/{index}", "--start", "0", "--duration", "2"
            )
            return site.wait_for_stream("p3", f"/h/replay/{index}")

        def reload_playlist(reload_count):
            for _ in range(reload_count):
                playlist = parse_playlist(
                    site.fetch_path("p3", path, source_address="127.0.2.1").body
                )
                if playlist.get_end_sequence() <= max(uris, default=-1):
                    faults.append(
                        f"the last sequence number fell from {max(uris)} to "
                        f"{playlist.get_end_sequence() - 1}"
                    )
                for sequence, uri in enumerate(playlist.uris, playlist.first_sequence):
                    if uris.setdefault(sequence, uri) != uri:
                        faults.append(
                            f"sequence number {sequence} was {uris[sequence]} and is now {uri}"
                        )
                time.sleep(1)
            return playlist

        site.start_nodes()
        video_path = create_grey_video("video.y4m", 6)
        site.publish_file("c", "/h/source", video_path)
        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            replays = list(executor.map(create_replay, range(REPLAY_COUNT)))
        camera = site.start_camera("c", FEED, video_path)
        first_name = site.wait_for_stream("p3", FEED, 3)["versioned_name"]
        path = site.fetch_path("p3", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        uris, faults = {}, []
        reload_playlist(2)
        camera.kill()
        site.start_camera("c", FEED, video_path)
        require_condition(
            first_name not in reload_playlist(24).uris[-1] and not faults,
            f"the playlist did not continue across the restart: {faults}",
        )
        for replay in replays:
            query = "" if is_control else f"?from={replay['version']}"
            for name in (replay["name"], replay["versioned_name"]):
                site.fetch_path("p3", f"/hls{name}/media.m3u8{query}", source_address="127.0.2.2")
        reload_playlist(4)
        log_event(*faults[:2])
        return faults and faults[0]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""After a camera restart, a live playlist's numbers go back at another pole and at a restarted one.

--control leaves out the camera's restart.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:

        def reload_playlist(node, reload_count):
            for _ in range(reload_count):
                response = site.fetch_path(node, path)
                require_condition(response.status == 200, f"{node} answers {response.status}")
                playlist = parse_playlist(response.body)
                # Poles can be one segment apart.
                if playlist.has_ended or playlist.get_end_sequence() < max(uris, default=0):
                    faults.append(f"{node} ends at {playlist.get_end_sequence()}, not {len(uris)}")
                for sequence, uri in enumerate(playlist.uris, playlist.first_sequence):
                    if uris.setdefault(sequence, uri) != uri:
                        faults.append(f"{sequence} was {uris[sequence]}, and is {uri} at {node}")
                time.sleep(1)

        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 10)
        camera = site.start_camera("c", FEED, video_path)
        first_stream = site.wait_for_stream("p3", FEED, 3)
        path = site.fetch_path("p3", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        uris, faults = {}, []
        reload_playlist("p3", 2)
        if not is_control:
            camera.kill()
            site.start_camera("c", FEED, video_path)
        while len(uris) < 12:
            reload_playlist("p3", 1)
        reload_playlist("p2", 3)
        site.stop_nodes("p3")
        site.start_nodes("p3")
        site.wait_for_stream("p3", FEED, 1, [] if is_control else [first_stream["id"]])
        reload_playlist("p3", 3)
        return faults and faults[0]


run_case(detect_fault)

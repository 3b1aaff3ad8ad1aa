#!/usr/bin/python3 -B
"""A camera that is off for 7 s: one pole's playlist goes on, and a roaming player gets
EXT-X-ENDLIST.

The player reloads every 2 s. --control restarts the camera after 1 s. AREA: gateway.
"""
import signal
import time

from gateway_harness import (
    Site,
    create_video,
    log_event,
    parse_playlist,
    require_condition,
    run_script,
)

FEED = "/h/live/main"


def run_scenario(checkout, is_control):
    with Site(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_video("a.y4m", 4)
        camera = site.start_camera("c", FEED, video_path)
        site.wait_for_stream("p1", FEED, 3)
        path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        site.fetch_path("p1", path)
        camera.send_signal(signal.SIGINT)
        while site.describe_stream("p1", FEED)["segment_count"] is None:
            time.sleep(0.05)
        for step in range(1, 201):
            time.sleep(0.1)
            if step == (10 if is_control else 46):
                site.start_camera("c", FEED, video_path)
            if step % 20 == 19:
                before = parse_playlist(site.fetch_path("p1", path).body)
        require_condition(not (is_control and before.has_ended), "the playlist of p1 has ended")
        after = parse_playlist(site.fetch_path("p2", path).body)
        log_event(before.uris[-1], after.uris[-1], after.has_ended)
        if after.has_ended != before.has_ended or (after.has_ended and after.uris != before.uris):
            return (
                f"p1 lists up to {before.get_end_sequence()}, EXT-X-ENDLIST: {before.has_ended}; "
                f"p2 lists up to {after.get_end_sequence()}, EXT-X-ENDLIST: {after.has_ended}"
            )


run_script(run_scenario)

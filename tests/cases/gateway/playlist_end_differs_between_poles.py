#!/usr/bin/python3 -B
"""A camera that is off for 7 s: one pole's playlist goes on, and a roaming player gets
EXT-X-ENDLIST.

The player reloads every 2 s. --control restarts the camera after 1 s. AREA: gateway.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"
# A playlist ends after 6 s off the air. The player first sees the end after 1.9 s, so a pole that
# counted from that request would go on after an outage of under 7.9 s.
OUTAGE_RANGE_S = (6.2, 7.9)
CONTROL_OUTAGE_RANGE_S = (0, 5.8)
MAX_ATTEMPT_COUNT = 3


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        video_path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("c", FEED, video_path)
        min_outage_s, max_outage_s = CONTROL_OUTAGE_RANGE_S if is_control else OUTAGE_RANGE_S
        restart_delay_s = 1 if is_control else 4.6
        # The time that `publish` takes to start depends on the load, so each attempt corrects it.
        for _ in range(MAX_ATTEMPT_COUNT):
            first_id = site.wait_for_stream("p1", FEED, 3)["id"]
            path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
            site.fetch_path("p1", path)
            camera.send_signal(signal.SIGINT)
            while site.describe_stream("p1", FEED)["segment_count"] is None:
                time.sleep(0.05)
            ended_at, camera, outage_s = time.monotonic(), None, None
            for step in range(1, 161):
                time.sleep(max(ended_at + step / 10 - time.monotonic(), 0))
                if not camera and step / 10 >= restart_delay_s:
                    camera = site.start_camera("c", FEED, video_path)
                if not outage_s and site.describe_stream("p1", FEED)["id"] != first_id:
                    outage_s = time.monotonic() - ended_at
                if step % 20 == 19:
                    before = parse_playlist(site.fetch_path("p1", path).body)
            log_event("the name was off the air for", require_condition(outage_s, "no new version"))
            if min_outage_s < outage_s < max_outage_s:
                break
            restart_delay_s += (min_outage_s + max_outage_s) / 2 - outage_s
        require_condition(
            min_outage_s < outage_s < max_outage_s,
            f"the outage lasted {outage_s:.1f} s, not {min_outage_s} to {max_outage_s} s",
        )
        require_condition(not (is_control and before.has_ended), "the playlist of p1 has ended")
        after = parse_playlist(site.fetch_path("p2", path).body)
        log_event(before.uris[-1], after.uris[-1], after.has_ended)
        if after.has_ended != before.has_ended or (after.has_ended and after.uris != before.uris):
            return (
                f"p1 lists up to {before.get_end_sequence()}, EXT-X-ENDLIST: {before.has_ended}; "
                f"p2 lists up to {after.get_end_sequence()}, EXT-X-ENDLIST: {after.has_ended}"
            )


run_case(detect_fault)

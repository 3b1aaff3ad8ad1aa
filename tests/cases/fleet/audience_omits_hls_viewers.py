#!/usr/bin/python3 -B
"""The site's audience figures omit a viewer who plays a clip by HLS.

Expected: `ridgecast_site_sessions` is not 0. --control also reports the session, as a page does.
"""
import re
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video
from harness.web_clients import WebSocketClient

CLIP_NAME = "/hartwell/replay/goal"


def report_ended_session(site):
    with WebSocketClient(site.get_address("p1")) as client:
        client.send_status(state="idle", ended=[[CLIP_NAME, [500, 6000, 0, 1]]])
        time.sleep(1)


def get_session_count(site):
    metrics = site.fetch_as_operator("p1", "/metrics").decode()
    return int(re.search(r"^ridgecast_site_sessions (\d+)", metrics, re.MULTILINE)[1])


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        video = create_video("goal.y4m", 6)
        site.run_checked("crew", "publish", CLIP_NAME, video, "--preset", "light")
        media_path = (
            site.fetch_as_operator("p1", f"/hls{CLIP_NAME}/index.m3u8").decode().split()[-1]
        )
        playlist = site.fetch_as_operator("p1", media_path).decode()
        segment_paths = re.findall(r"^/\S+", playlist, re.MULTILINE)
        require_condition(segment_paths, f"the playlist has no segment: {playlist}")
        for path in segment_paths:
            site.fetch_as_operator("p1", path)
            time.sleep(2)
        if is_control:
            report_ended_session(site)
        return not wait_until(lambda: get_session_count(site), 20, 1)


run_case(detect_fault)

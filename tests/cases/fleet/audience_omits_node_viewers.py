#!/usr/bin/python3 -B
"""The site's audience figures omit a viewer who plays a clip through a node of their own.

Expected: `ridgecast_site_sessions` is not 0. --control also requests a segment by HLS.
"""
import re
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/clip"


def play_session(site, node):
    with site.connect_client(node, timeout_s=10) as client:
        client.send_request("play_session", name=NAME)
        time.sleep(4)
        events = client.connection.recv(1 << 20)
    require_condition(b'"segment"' in events, f"the session has no segment: {events[:300]}")


def detect_fault(checkout, is_control):
    links = [("p1", "p2"), ("p2", "p3"), ("crew", "p3"), ("p1", "viewer")]
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew", "viewer"], links) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked("crew", "publish", NAME, create_video("clip.y4m", 6))
        play_session(site, "viewer")
        if is_control:
            media_path = site.fetch_as_operator("p1", f"/hls{NAME}/index.m3u8").decode().split()[-1]
            site.fetch_as_operator(
                "p1", re.findall(r"(?m)^/\S+", site.fetch_as_operator("p1", media_path).decode())[0]
            )
        pattern = rb"(?m)^ridgecast_site_sessions [1-9]"
        return not wait_until(
            lambda: re.search(pattern, site.fetch_as_operator("p1", "/metrics")), 20, 1
        )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A page that opens a stage's link before its camera starts is counted as refused by a full pole.
The pole has no access radio, so it refuses nobody. --control opens the link after the camera
starts.
"""
import hashlib
import re
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live/main"
TOKEN = "operator-token"


def detect_fault(checkout, is_control):
    settings = {"p3": f'operator_token_sha256="{hashlib.sha256(TOKEN.encode()).hexdigest()}"'}
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"], settings=settings) as site:

        def read_session_counts():
            text = site.fetch_path(
                "p3", "/metrics", {"Authorization": f"Bearer {TOKEN}"}
            ).body.decode()
            return {
                key: float(value)
                for key, value in re.findall(
                    r"^ridgecast_site_(\w*sessions) (\S+)", text, re.MULTILINE
                )
            }

        site.start_nodes()
        video_path = create_grey_video("feed.y4m", 10)
        with Page(site) as page:
            if is_control:
                site.start_camera("c", FEED, video_path)
                site.wait_for_stream("p3", FEED, 4)
            page.call_method("goto", f"{site.get_gateway_url('p3')}/#{FEED}")
            if not is_control:
                page.wait_for_phase("not_found")
                site.start_camera("c", FEED, video_path)
            page.wait_for_phase("playing")
            require_condition(
                wait_until(lambda: read_session_counts().get("sessions"), 30),
                "/metrics counts no session",
            )
            time.sleep(8)
            counts = read_session_counts()
        log_event(counts)
        if counts["refused_sessions"]:
            return (
                f"ridgecast_site_refused_sessions is {counts['refused_sessions']:.0f}, expected 0"
            )


run_case(detect_fault)

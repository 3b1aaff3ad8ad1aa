#!/usr/bin/python3 -B
"""A page that opens a stage's link before its camera starts is counted as refused by a full pole.
The pole has no access radio, so it refuses nobody. --control opens the link after the camera
starts.
"""
import hashlib
import re
import time

from gateway_harness import (
    Page,
    Site,
    create_video,
    log_event,
    require_condition,
    run_script,
    wait_until,
)

FEED = "/h/live/main"
TOKEN = "operator-token"


def run_scenario(checkout, is_control):
    settings = {"p3": f'operator_token_sha256="{hashlib.sha256(TOKEN.encode()).hexdigest()}"'}
    with Site(checkout, ["c", "p1", "p2", "p3"], settings=settings) as site:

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
        video_path = create_video("feed.y4m", 10)
        with Page(site) as page:
            if is_control:
                site.start_camera("c", FEED, video_path)
                site.wait_for_stream("p3", FEED, 4)
            page.call_method("goto", f"{site.get_url('p3')}/#{FEED}")
            if not is_control:
                page.wait_for_phase("not_found")
                site.start_camera("c", FEED, video_path)
            page.wait_for_phase("playing")
            require_condition(
                wait_until(lambda: read_session_counts().get("sessions")),
                "/metrics counts no session",
            )
            time.sleep(8)
            counts = read_session_counts()
        log_event(counts)
        if counts["refused_sessions"]:
            return (
                f"ridgecast_site_refused_sessions is {counts['refused_sessions']:.0f}, expected 0"
            )


run_script(run_scenario)

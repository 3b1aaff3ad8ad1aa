#!/usr/bin/python3 -B
"""GW3: a replaced camera's playlist that one pole has ended is live again at another pole.

The camera's daemon is paused until p1 ends the playlist, and then goes on.
--control ends `publish`.
AREA: gateway.
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 4)
        publish = site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p1", FEED, 3)
        site.start_camera("spare", FEED, path)
        site.wait_for_stream("p1", FEED, 2, excluded_ids=[first["id"]])
        index = site.fetch_path("p1", f"/hls{first['versioned_name']}/index.m3u8")
        uri = index.body.decode().split()[-1]

        def has_ended(pole):
            response = site.fetch_path(pole, uri)
            return response.status != 200 or parse_playlist(response.body).has_ended

        require_condition(not has_ended("p1"), "the playlist is not live")
        if is_control:
            publish.send_signal(signal.SIGINT)
        else:
            site.daemons["camera"].send_signal(signal.SIGSTOP)
        require_condition(
            wait_until(lambda: b"ENDLIST" in site.fetch_path("p1", uri).body, 50), "no ENDLIST"
        )
        site.daemons["camera"].send_signal(signal.SIGCONT)
        time.sleep(8)
        return not has_ended("p2") and f"{uri} has ended at p1, and is live at p2"


run_case(detect_fault)

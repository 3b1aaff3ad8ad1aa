#!/usr/bin/python3 -B
"""A live playlist goes back by a camera's backlog when its pole restarts or its player roams.

A camera's daemon is down for 20 s, so its next version starts with a backlog. A player opens the
name after that, and so joins no version late. A spare camera then takes over. --control has no
outage of the daemon. AREA: gateway.
"""
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 2)
        site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p1", FEED, 2)
        if not is_control:
            site.stop_nodes("camera")
            time.sleep(20)
            site.start_nodes("camera")
            site.wait_for_stream("p1", FEED, 11, [first["id"]])
        uri = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        for second in range(14):
            if second == 3:
                site.start_camera("spare", FEED, path)
            before = parse_playlist(site.fetch_path("p1", uri).body)
            time.sleep(1)
        site.stop_nodes("p1")
        site.start_nodes("p1")
        faults = []
        for pole in ("p1", "p2"):
            after = parse_playlist(site.fetch_path(pole, uri).body)
            log_event(f"before: {before.uris[-1]}; now at {pole}: {after.uris[-1]}")
            # A step of one can also follow from the rounding of the records' ages.
            if after.get_end_sequence() < before.get_end_sequence() - 1:
                faults.append(
                    f"{pole}: the playlist's end went from {before.get_end_sequence()} "
                    f"to {after.get_end_sequence()}"
                )
        return "; ".join(faults)


run_case(detect_fault)

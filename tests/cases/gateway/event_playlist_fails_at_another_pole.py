#!/usr/bin/python3 -B
"""GW3, gateway.md: an EVENT playlist gives 503 at once on a pole that booted an hour earlier.

Three poles are silent, so the recording's URL has `opened`, the uptime of the first pole.
Expected: a player that moves to p2 within seconds gets the playlist.
AREA: gateway. p2 runs in a time namespace. --control gives both poles the same uptime.
"""
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3", "p4", "p5"]) as site:
        offset_s = "0" if is_control else "3600"
        prefix = ["unshare", "--time", "--monotonic", offset_s, "--boottime", offset_s]
        site.command_prefixes["p2"] = [*prefix, "--fork", "--kill-child"]
        site.start_nodes()
        camera = site.start_camera("camera", FEED, create_grey_video("a.y4m", 4))
        site.wait_for_stream("p1", FEED, 4)
        site.stop_nodes("camera", "p3", "p4", "p5")
        camera.kill()
        site.start_nodes("camera")
        require_condition(
            wait_until(lambda: site.describe_stream("p1", FEED).get("is_length_estimated"), 70, 1),
            "the feed has no estimated length",
        )
        uri = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        first, second = site.fetch_path("p1", uri), site.fetch_path("p2", uri)
        log_event(uri, first.status, second.status)
        require_condition(first.status == 200, f"p1 answered {first.status}")
        if second.status != 200:
            return f"p2 answered {second.status}: {second.body}"


run_case(detect_fault)

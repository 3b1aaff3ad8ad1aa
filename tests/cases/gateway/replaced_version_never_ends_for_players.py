#!/usr/bin/python3 -B
"""The versioned name of a replaced feed whose camera lost power plays as a live feed for ever.

All poles are up and hold its segments, and `get` saves it whole. Its HLS playlist must get
EXT-X-ENDLIST, and a page that opens the link must start at segment 0, as for any ended version.
AREA: gateway. --control stops the first `publish` with SIGINT.
"""
import signal
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.viewers import ChannelViewer
from harness.web_clients import parse_playlist

FEED = "/h/live"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "spare", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p1", FEED, 8)
        name = first["versioned_name"]
        if is_control:
            camera.send_signal(signal.SIGINT)
            camera.wait(30)
        camera.kill()
        site.stop_nodes("camera")
        site.start_camera("spare", FEED, path)
        site.wait_for_stream("p1", FEED, 5, excluded_ids=[first["id"]])
        viewer = ChannelViewer(site, "p1", name, is_live=False)
        uri = site.fetch_path("p1", f"/hls{name}/index.m3u8").body.decode().split()[-1]
        has_ended = wait_until(
            lambda: parse_playlist(site.fetch_path("p1", uri).body).has_ended, 45, 1
        )
        time.sleep(2)
        numbers = [message["number"] for message in viewer.list_messages("segment")]
        result = site.run_cli("p1", "get", name, "-o", "saved.mkv", "--copy")
        log_event("get:", result.returncode, result.output, "page:", viewer.list_messages("end"))
        if not has_ended or numbers[:1] != [0]:
            return f"ENDLIST after 45 s: {bool(has_ended)}; a page gets the segments {numbers}"


run_case(detect_fault)

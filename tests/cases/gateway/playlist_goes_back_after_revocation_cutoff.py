#!/usr/bin/python3 -B
"""After `revoke --keep-before` shortens a replaced version, two poles number the live playlist
differently.

--control leaves out the revocation. AREA: gateway.
"""
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import parse_playlist

FEED = "/h/live/main"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "spare", "p1", "p2", "p3"]) as site:

        def follow_playlist(duration_s):
            for _ in range(duration_s // 2):
                time.sleep(2)
                site.fetch_path("p1", path)

        site.start_nodes()
        video_path = create_grey_video("a.y4m", 4)
        site.start_camera("c", FEED, video_path)
        site.wait_for_stream("p1", FEED, 3)
        path = site.fetch_path("p1", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        follow_playlist(20)
        site.start_camera("spare", FEED, video_path)
        follow_playlist(6)
        if not is_control:
            site.run_checked("p1", "revoke", "keys/c.cert", "--keep-before", cutoff)
        follow_playlist(6)
        before, after = (parse_playlist(site.fetch_path(pole, path).body) for pole in ("p1", "p2"))
        log_event(before.uris[-1], after.uris[-1], after.has_ended)
        if after.has_ended or after.get_end_sequence() < before.get_end_sequence() - 1:
            return (
                f"p1 lists up to {before.get_end_sequence()}, p2 up to "
                f"{after.get_end_sequence()}; EXT-X-ENDLIST at p2: {after.has_ended}"
            )


run_case(detect_fault)

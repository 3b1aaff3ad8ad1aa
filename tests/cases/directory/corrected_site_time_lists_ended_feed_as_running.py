#!/usr/bin/python3 -B
"""A feed that a wrong site time has ended must stay ended and playable after the correction.

Trigger: `set-time --to` moves site time back before the end of the key. Control: no correction.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        valid_time = shorten_certificate("camera")
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 4)
        site.run_checked("p1", "set-time")
        require_condition(
            site.finish_cli(publisher, timeout_s=30).returncode == 1, "publish did not exit with 1"
        )
        if not is_control:
            site.run_checked("p1", "set-time", "--to", valid_time)
            site.wait_for_neighbors("camera", 3)
        time.sleep(2)
        if wait_until(
            lambda: site.run_json("p2", "ls")["streams"][0]["segment_count"] is not None, 75, 1
        ):
            return []
        site.run_cli("p2", "ls")
        playlist = site.fetch_path("p2", f"/hls{NAME}/media.m3u8").body
        return [
            "75 s after its publish exited, the feed is listed as running, although its daemon is"
            f" connected; its playlist has EXT-X-ENDLIST: {b'ENDLIST' in playlist}"
        ]


run_case(detect_fault)

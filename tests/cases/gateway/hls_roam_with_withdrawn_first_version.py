#!/usr/bin/python3 -B
"""A live playlist answers 410 at another pole once the version in its `from=` is withdrawn."""
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 4)
        camera = site.start_camera("camera", "/h/live", path)
        first = site.wait_for_stream("p1", "/h/live", 2)
        uri = site.fetch_path("p1", "/hls/h/live/index.m3u8").body.decode().splitlines()[-1]
        require_condition(site.fetch_path("p1", uri).status == 200, "the playlist is not served")
        camera.kill()
        site.start_camera("camera", "/h/live", path)
        site.wait_for_stream("p2", "/h/live", 2, excluded_ids=[first["id"]])
        if not is_control:
            site.run_checked("camera", "withdraw", first["versioned_name"])
            time.sleep(2)
        statuses = {
            node: [site.fetch_path(node, uri).status for _ in range(3)] for node in ("p1", "p2")
        }
        log_event(uri, statuses)
        require_condition(
            site.describe_stream("p2", "/h/live").get("segment_count", 1) is None,
            "the name is not live",
        )
        return (
            statuses["p2"] != [200] * 3
            and f"p2 answers {statuses['p2']} for the playlist of a running feed"
        )


run_case(detect_fault)

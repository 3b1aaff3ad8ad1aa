#!/usr/bin/python3 -B
"""B1: `pad=1` changes the fingerprints of a short segment, so no history with one can be checked.
--control requests the segment twice without padding.
"""

from harness.case import require_condition, run_case, wait_for_condition
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from media_fingerprints import fingerprint_fragment


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("clip.y4m", 1)
        publication = cluster.run_checked("c1", "publish", "/h/clip", video).result
        path = f"/hls{publication['stream']['versioned_name']}/0.m4s?layers=1"

        def fetch_fragment(query):
            status, _, body = cluster.fetch_path("p1", path + query)
            return status == 200 and body

        exact, padded = (
            wait_for_condition(lambda: fetch_fragment(query), description=path + query)
            for query in ("", "" if is_control else "&pad=1")
        )
        require_condition(is_control or exact != padded, "the segment has no padding")
        return fingerprint_fragment(exact) != fingerprint_fragment(padded)


run_case(detect_fault)

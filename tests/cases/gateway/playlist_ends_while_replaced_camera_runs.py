#!/usr/bin/python3 -B
"""GW3: playlists of a replaced version are wrong after its camera was out of range for 20 s.

Two cameras publish one name. Expected once the first is back: a playlist that had EXT-X-ENDLIST is
unchanged, and a new player of NAME/v=FIRST gets the running feed.
AREA: gateway. --control leaves out the outage.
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
        path = create_grey_video("a.y4m", 4)
        site.start_camera("camera", FEED, path)
        first = site.wait_for_stream("p1", FEED, 3)
        name = first["versioned_name"]
        site.start_camera("spare", FEED, path)
        site.wait_for_stream("p1", FEED, 2, excluded_ids=[first["id"]])

        def fetch_variant_uri():
            return site.fetch_path("p1", f"/hls{name}/index.m3u8").body.decode().split()[-1]

        def poll_playlist(uri, duration_s):
            deadline = time.monotonic() + duration_s
            while True:
                response = site.fetch_path("p1", uri)
                if time.monotonic() >= deadline:
                    return parse_playlist(response.body)
                time.sleep(2)

        live_uri = fetch_variant_uri()
        poll_playlist(live_uri, 2)
        site.partition_nodes(*([] if is_control else ["camera"]))
        poll_playlist(live_uri, 20)
        outage_uri = fetch_variant_uri()
        before = poll_playlist(outage_uri, 0)
        site.heal_partitions()
        after = poll_playlist(outage_uri, 40)
        latest = poll_playlist(fetch_variant_uri(), 0)
        published_count = site.describe_stream("p1", name)["published_segment_count"]
        log_event(outage_uri, "published:", published_count)
        faults = []
        if before.has_ended and after.text != before.text:
            faults.append(
                f"a playlist with ENDLIST and {len(before.uris)} segments now has "
                f"{len(after.uris)} (ENDLIST: {after.has_ended})"
            )
        if latest.has_ended:
            faults.append(
                f"a new player gets ENDLIST after {latest.get_end_sequence()} segments of a "
                f"running feed that has {published_count}"
            )
        return "; ".join(faults)


run_case(detect_fault)

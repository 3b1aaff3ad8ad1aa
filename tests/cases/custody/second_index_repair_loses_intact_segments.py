#!/usr/bin/python3 -B
"""CUS7: a second repair of the index takes rows from the pages that the first one abandoned.

A pole repairs a damaged index leaf. Its newest clip is erased, it restarts, and it takes another
clip. Then the index's root page is damaged. Expected: it loses at most the entries on that page.
--control leaves out the first damage.
"""
import signal
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite, damage_index_page
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 15


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:

        def publish_clip(name, seed):
            video = create_centred_video("input.y4m", 2 * SEGMENT_COUNT, seed, amplitude=16)
            site.run_checked("crew", "publish", name, video)
            return site.list_named_publications("crew")[-1]["stream"]["id"]

        site.start_nodes()
        publish_clip("/h/first", 1)
        publish_clip("/h/mistake", 2)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        if not is_control:
            damage_index_page("p1", is_root=False)
        site.start_nodes("p1")
        site.run_checked("p1", "withdraw", "/h/mistake", "--erase", "--yes")
        time.sleep(3)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        stream_id = publish_clip("/h/last", 3)
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        entry_count = damage_index_page("p1", is_root=True)
        site.start_nodes("p1")
        stored_count = len(site.list_stored_segments("p1", stream_id))
        log_event(site.read_log("p1"))
        log_event(
            f"the root had {entry_count} entries; p1 has {stored_count} of {SEGMENT_COUNT} segments"
        )
        site.fetch_digests("p1", "/h/last", timeout_s=3)
        return stored_count < SEGMENT_COUNT - entry_count


run_case(detect_fault)

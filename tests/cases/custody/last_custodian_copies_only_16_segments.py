#!/usr/bin/python3 -B
"""CUS6: with only one other pole available, the last custodian copies just 16 segments of each
stream.
Two of three custodians die, and one spare pole has room. Expected: it gets the whole clip.
--control kills only one custodian.
"""
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4"]
SEGMENT_COUNT = 40


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        _, second_pole, third_pole, spare_pole = site.sort_by_identifier(POLES)
        site.stop_nodes(spare_pole)
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 2 * SEGMENT_COUNT, amplitude=1),
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew")
        time.sleep(30)  # The custodians confirm one another's copies within 20 s.
        site.start_nodes(spare_pole)
        site.stop_nodes(third_pole, *([] if is_control else [second_pole]))
        is_copied = wait_until(
            lambda: len(site.list_stored_segments(spare_pole, stream_id)) == SEGMENT_COUNT, 125
        )
        log_event(
            f"of {SEGMENT_COUNT} segments, the spare pole stores",
            sorted(site.list_stored_segments(spare_pole, stream_id)),
        )
        return not is_copied


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS6: if the reads of the custodian with the lowest identifier stall, nobody replaces a dead
custodian's copies.
Expected: the healthy custodian gives the spare pole a copy. --control stalls the reads of the
other surviving custodian.
"""
import os
import signal
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4"]
SEGMENT_COUNT = 4


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        first_pole, second_pole, third_pole, spare_pole = site.sort_by_identifier(POLES)
        site.stop_nodes(spare_pole)
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 2 * SEGMENT_COUNT, amplitude=128),
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        time.sleep(22)  # The custodians confirm one another's copies within 20 s.
        # The restart empties the caches.
        site.stop_nodes("crew", first_pole, second_pole, third_pole, signal_number=signal.SIGTERM)
        site.start_nodes(first_pole, second_pole, spare_pole)
        time.sleep(4)
        site.inject_disk_fault(
            second_pole if is_control else first_pole,
            "pread64",
            "delay_enter=900s",
            is_main_thread_exempt=True,
        )
        is_copied = wait_until(
            lambda: len(site.list_stored_segments(spare_pole, stream_id)) == SEGMENT_COUNT,
            int(os.environ.get("COPY_TIMEOUT_S", 130)),
        )
        log_event(
            "the spare pole stores"
            f" {len(site.list_stored_segments(spare_pole, stream_id))} segments; expected"
            f" {SEGMENT_COUNT}"
        )
        log_event("counters of the spare pole:", site.get_status(spare_pole)["counters"])
        return not is_copied


run_case(detect_fault)

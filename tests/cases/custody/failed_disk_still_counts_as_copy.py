#!/usr/bin/python3 -B
"""CUS6: the copies on a custodian whose disk has failed count for as long as its daemon runs.

Every read and write of one custodian's store fails with EIO, while a feed is being published. The
custodian detects and logs the loss of an earlier clip. Expected: the spare pole gets a third copy.
--control kills that custodian instead.
"""
import os
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4"]
SEGMENT_COUNT = 12


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "crew", *POLES]) as site:
        site.start_nodes()
        failed_pole, second_pole, third_pole, spare_pole = site.sort_by_identifier(POLES)
        site.stop_nodes(spare_pole)
        site.run_checked(
            "crew", "publish", "/h/clip", create_centred_video("input.y4m", 2 * SEGMENT_COUNT)
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew")
        site.spawn_cli("cam", "publish", "/h/live", "input.y4m", "--live", "--loop")
        time.sleep(30)  # The custodians confirm one another's copies within 20 s.
        if is_control:
            site.stop_nodes(failed_pole)
        else:
            site.inject_disk_fault(failed_pole, "pread64,pwrite64,fsync,fdatasync", "error=EIO")
        site.start_nodes(spare_pole)
        is_copied = wait_until(
            lambda: len(site.list_stored_segments(spare_pole, stream_id)) == SEGMENT_COUNT,
            int(os.environ.get("COPY_TIMEOUT_S", 120)),
        )
        log_event(
            (
                "the spare pole stores"
                f" {len(site.list_stored_segments(spare_pole, stream_id))} segments;"
            ),
            f"expected {SEGMENT_COUNT}",
        )
        if not is_control and site.daemons[failed_pole].poll() is None:
            log_event("counters of the failed pole:", site.get_status(failed_pole)["counters"])
            log_event("counters of a healthy custodian:", site.get_status(second_pole)["counters"])
        return not is_copied


run_case(detect_fault)

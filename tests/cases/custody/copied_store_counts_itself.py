#!/usr/bin/python3 -B
"""CUS6: a pole whose data directory was copied from a fellow custodian counts itself as another
copy.
The custodian with the lowest identifier gets a copy of another's data directory, and keeps its
own key. The third custodian then dies. Expected: the spare pole gets a copy. --control gives it
an empty directory.
"""
import shutil
import signal
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        first_pole, second_pole, third_pole, spare_pole = site.sort_by_identifier(POLES)
        site.stop_nodes(spare_pole)
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 4))
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew")
        time.sleep(26)  # The custodians confirm one another's copies within 20 s.
        site.stop_nodes(first_pole, second_pole, signal_number=signal.SIGTERM)
        shutil.rmtree(first_pole)
        if not is_control:
            shutil.copytree(second_pole, first_pole)
        site.start_nodes(first_pole, second_pole, spare_pole)
        time.sleep(20)
        site.stop_nodes(third_pole)
        is_copied = wait_until(lambda: site.list_stored_segments(spare_pole, stream_id), 115)
        log_event("the spare pole stores", sorted(site.list_stored_segments(spare_pole, stream_id)))
        return not is_copied


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR13, B3: after a pole outage, `revoke --keep-before --erase` on a publisher's node destroys a
segment that three poles had acknowledged before the cutoff.

Trigger: the operator's laptop, a publisher, runs through two outages of all poles. The script takes
the time of each acknowledgement as a cutoff, reads the list without --yes, and confirms the first
list that is too long. Expected: acknowledged segments stay. Control: the poles stay on.
"""
import re
import signal
import time
from datetime import datetime, timezone

from harness.case import log_event, require_condition, run_case
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3"]
NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "laptop", *POLES]) as site:

        def get_first_erased_segment(node, cutoff):
            arguments = ("revoke", "keys/camera.cert", "--keep-before", cutoff, "--erase")
            errors = site.run_cli(node, *arguments, is_quiet=True).errors
            return int(require_condition(re.search(r"from segment (\d+)", errors), errors)[1])

        site.start_nodes()
        feed = site.start_feed("camera", NAME)
        cutoffs = {}
        for segment_count in range(2, 6):
            publication = site.wait_for_acknowledgements("camera", NAME, segment_count)
            cutoffs[publication["fully_acknowledged_count"]] = datetime.now(
                timezone.utc
            ).isoformat()
        site.wait_for_acknowledgements("camera", NAME, max(cutoffs) + 2)
        feed.kill()
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        for _ in range(0 if is_control else 2):
            site.stop_nodes(*POLES, signal_number=signal.SIGTERM)
            time.sleep(12)
            site.start_nodes(*POLES)
            time.sleep(10)
        limits = {
            node: {
                count: get_first_erased_segment(node, cutoff) for count, cutoff in cutoffs.items()
            }
            for node in ("laptop", "p1")
        }
        log_event("acknowledged count: first erased segment:", limits)
        for count, limit in limits["laptop"].items():
            if limit < count:
                arguments = (
                    "keys/camera.cert",
                    "--keep-before",
                    cutoffs[count],
                    "--erase",
                    "--yes",
                )
                site.run_checked("laptop", "revoke", *arguments)
                time.sleep(2)
                name = publication["stream"]["versioned_name"]
                if lost := site.list_unserved_segments("p2", name, count):
                    return [f"segments {lost} were acknowledged before the cutoff, and are erased"]
        return []


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS3: a camera never hands over the backlog on its disk once 16 later segments are lost.

A camera records out of range until its store is full, and for 18 more segments. It is switched off,
and starts again in range. Expected: three poles get every segment that is on its disk.
--control records only 2 segments after the store is full.
"""
import os
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", *POLES], settings={"cam": "custody_mb=5"}) as site:
        site.isolate_nodes("cam")
        site.start_nodes()
        create_centred_video("input.y4m", 4, amplitude=128)
        publisher = site.spawn_cli("cam", "publish", "/h/live", "input.y4m", "--live", "--loop")
        status = require_condition(
            wait_until(
                lambda: [
                    item for item in site.list_named_publications("cam") if item["storage_warning"]
                ],
                80,
            ),
            "the camera's store fills",
        )[0]
        stream_id = status["stream"]["id"]
        last_count = status["segment_count"] + (2 if is_control else 18)
        require_condition(
            wait_until(
                lambda: site.list_named_publications("cam")[0]["segment_count"] >= last_count, 80
            ),
            f"the feed reaches {last_count} segments",
        )
        publisher.terminate()
        require_condition(
            wait_until(
                lambda: site.list_named_publications("cam")[0]["stream"]["segment_count"], 20
            ),
            "SIGTERM ends the feed",
        )
        time.sleep(1)
        publisher.kill()
        stored_segments = require_condition(
            site.list_stored_segments("cam", stream_id), "the camera stores segments"
        )
        log_event(f"the camera's disk has segments {sorted(stored_segments)}")
        site.stop_nodes("cam", signal_number=signal.SIGTERM)
        site.isolate_nodes()
        site.start_nodes("cam")

        def is_handed_over():
            return all(
                stored_segments <= site.list_stored_segments(pole, stream_id) for pole in POLES
            )

        has_fault = not wait_until(is_handed_over, int(os.environ.get("HANDOVER_TIMEOUT_S", 80)))
        for pole in POLES:
            log_event(f"{pole} stores {sorted(site.list_stored_segments(pole, stream_id))}")
        require_condition(
            wait_until(lambda: len(site.get_status("cam")["neighbors"]) == len(POLES), 10),
            "the camera has three neighbours",
        )
        if has_fault:
            site.run_cli("cam", "publish", "/h/next", "input.y4m", "--timeout", "5")
        return has_fault


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR6, DIR7: a restart of a camera's daemon makes the expired segments of its feed play again.

A feed with `--retention 20` runs until its first segments have expired. Its daemon restarts, and
`publish` ends that version. Expected: those segments stay expired.
--control ends the version with SIGINT to `publish`, and restarts nothing.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

RETENTION_S = 20
EXPIRED_COUNT = 5


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["cam", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        publisher = site.start_feed("cam", "/h/live", "--retention", RETENTION_S)
        stream = site.wait_for_acknowledgements("cam", "/h/live", EXPIRED_COUNT)["stream"]

        def list_http_statuses():
            return [
                site.fetch_path("p2", f"/hls{stream['versioned_name']}/{segment}.m4s").status
                for segment in range(EXPIRED_COUNT)
            ]

        require_condition(
            wait_until(lambda: set(list_http_statuses()) == {410}, 50, 1),
            f"the first {EXPIRED_COUNT} segments did not expire",
        )
        time.sleep(3)
        log_event("before:", list_http_statuses())
        if is_control:
            publisher.send_signal(signal.SIGINT)
        else:
            site.stop_nodes("cam", signal_number=signal.SIGTERM)
            site.start_nodes("cam")
        violations = []
        for _ in range(8):
            time.sleep(2)
            log_event("after:", statuses := list_http_statuses())
            if set(statuses) != {410}:
                violations = [f"expired segments get the HTTP statuses {statuses}; expected 410"]
        return violations


run_case(detect_fault)

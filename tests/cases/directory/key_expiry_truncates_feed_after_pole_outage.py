#!/usr/bin/python3 -B
"""The expiry of a camera's key must keep all segments that poles acknowledged before it.

Trigger: all poles were off for 25 s earlier in the feed. Control: no outage.
"""
import json
import signal
import time
from harness.case import log_event, require_condition, run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
POLES = ["p1", "p2", "p3"]
OUTAGE_S = 25


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "editor", *POLES]) as site:
        shorten_certificate("camera")
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        if not is_control:
            site.stop_nodes(*POLES, signal_number=signal.SIGTERM)
            time.sleep(OUTAGE_S)
            site.start_nodes(*POLES)
        publication = site.wait_for_acknowledgements("camera", NAME, 24)
        versioned_name = publication["stream"]["versioned_name"]
        acknowledged_count = publication["fully_acknowledged_count"]
        site.run_checked(
            "editor", "cut", NAME, "/h/replay/encore", "--start", "40", "--duration", "6"
        )
        require_condition(
            not site.list_unserved_segments("p2", versioned_name, acknowledged_count),
            "acknowledged segments are not served before set-time",
        )
        log_event(f"three poles hold {acknowledged_count} segments of {versioned_name}")

        site.run_checked("p1", "set-time")
        site.finish_cli(publisher, timeout_s=30)
        time.sleep(3)
        violations = []
        if missing := site.list_unserved_segments("p2", versioned_name, acknowledged_count):
            violations.append(
                f"segments {missing} were acknowledged before set-time and are not served"
            )
        if (cut_states := list(site.list_states("p2", "/h/replay").values())) != ["active"]:
            violations.append(f"a cut that a valid key made before set-time is {cut_states}")
        export = site.run_cli(
            "p2", "export", "--all", "-o", "archive", "--copy", "--json", is_quiet=True
        )
        log_event(
            f"export --all: exit {export.returncode}, segment counts",
            [file.get("segment_count") for file in json.loads(export.output).get("files", [])],
        )
        site.run_cli("p2", "export", NAME, "-o", "feed.mkv", "--copy")
        return violations


run_case(detect_fault)

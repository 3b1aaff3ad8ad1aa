#!/usr/bin/python3 -B
"""A wrong site time that was corrected must not shorten a feed when its key later expires.

Trigger: while the camera is out of range, `set-time` passes the end of its key, and `set-time --to`
corrects that. Control: the camera is out of range, but site time is not changed meanwhile.
"""
import json
import time
from harness.case import log_event, require_condition, run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        valid_time = shorten_certificate("camera")
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        site.partition_nodes("camera")
        time.sleep(3)
        if not is_control:
            site.run_checked("p1", "set-time")
            site.run_checked("p1", "set-time", "--to", valid_time)
        time.sleep(2)
        site.heal_partitions()
        publication = site.wait_for_acknowledgements("camera", NAME, 16)
        versioned_name = publication["stream"]["versioned_name"]
        acknowledged_count = publication["fully_acknowledged_count"]
        require_condition(
            not site.list_unserved_segments("p2", versioned_name, acknowledged_count),
            "acknowledged segments are not served before the expiry",
        )
        log_event(f"three poles hold {acknowledged_count} segments of {versioned_name}")

        site.run_checked("p1", "set-time")
        site.finish_cli(publisher, timeout_s=30)
        time.sleep(2)
        site.run_checked("p1", "set-time")
        export = site.run_cli(
            "p2", "export", "--all", "-o", "archive", "--copy", "--json", is_quiet=True
        )
        log_event(
            f"export --all: exit {export.returncode}, segment counts",
            [file.get("segment_count") for file in json.loads(export.output).get("files", [])],
        )
        missing = site.list_unserved_segments("p2", versioned_name, acknowledged_count)
        return (
            [f"segments {missing} were acknowledged before the expiry and are not served"]
            if missing
            else []
        )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS3, CUS5: a restart erases a feed's whole backlog if the disk was full when the feed began.
A camera out of range starts a feed on a full disk. Space is freed, and segments are stored. Its
daemon then restarts in range. Expected: poles get the stored segments. --control starts with
free space.
"""
import os
import shutil

from harness.case import log_event, require_condition, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", *POLES]) as site:
        mount_tmpfs("cam", 64)
        site.isolate_nodes("cam")
        site.start_nodes()
        with open("cam/filler", "wb") as file:
            file.write(bytes(0 if is_control else shutil.disk_usage("cam").free - (4 << 20)))
        publisher = site.spawn_cli(
            "cam", "publish", "/h/live", create_centred_video("input.y4m", 4), "--live", "--loop"
        )
        stream_id = require_condition(
            wait_until(
                lambda: [
                    item["stream"]["id"]
                    for item in site.list_named_publications("cam")
                    if item["segment_count"] >= 2
                ],
                30,
            ),
            "the feed starts",
        )[0]
        os.remove("cam/filler")
        require_condition(
            wait_until(lambda: len(site.list_stored_segments("cam", stream_id)) >= 10, 60),
            "the camera stores 10 segments",
        )
        stored_segments = site.list_stored_segments("cam", stream_id)
        log_event("on the camera's disk before the restart:", sorted(stored_segments))
        publisher.kill()
        site.stop_nodes("cam")
        site.isolate_nodes()
        site.start_nodes("cam")
        is_handed_over = wait_until(
            lambda: all(
                stored_segments <= site.list_stored_segments(pole, stream_id) for pole in POLES
            ),
            40,
        )
        log_event(
            "after it:",
            {node: sorted(site.list_stored_segments(node, stream_id)) for node in site.nodes},
        )
        return not is_handed_over


run_case(detect_fault)

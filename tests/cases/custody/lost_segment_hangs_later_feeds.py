#!/usr/bin/python3 -B
"""PUB1, PUB5, CUS5: after a feed has lost a segment, no later `publish --live` of that name ever
exits 0.
A camera's disk is full for a few seconds while it is out of range, and it then loses power. With
room and in range again, it publishes a new feed under the same name. Expected: that `publish`
exits 0.
--control leaves the disk with room.
"""
import os
import shutil
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "p1", "p2", "p3"]) as site:
        mount_tmpfs("cam", 64)
        site.start_nodes()
        publisher = site.spawn_cli(
            "cam", "publish", "/h/live", create_centred_video("input.y4m", 6), "--live", "--loop"
        )
        require_condition(
            wait_until(
                lambda: any(
                    item["fully_acknowledged_count"] for item in site.list_named_publications("cam")
                ),
                30,
            ),
            "poles acknowledge the first segment",
        )
        site.isolate_nodes("cam")
        with open("cam/filler", "wb") as file:
            file.write(bytes(0 if is_control else shutil.disk_usage("cam").free - (16 << 20)))
        time.sleep(4)
        publisher.kill()
        site.stop_nodes("cam")
        os.remove("cam/filler")
        site.isolate_nodes()
        site.start_nodes("cam")
        publisher = site.run_cli(
            "cam", "publish", "/h/live", "input.y4m", "--live", "--timeout", "75"
        )
        log_event(
            "segments and fully acknowledged segments of each version:",
            [
                (item["segment_count"], item["fully_acknowledged_count"])
                for item in site.list_named_publications("cam")
            ],
        )
        return publisher.returncode != 0


run_case(detect_fault)

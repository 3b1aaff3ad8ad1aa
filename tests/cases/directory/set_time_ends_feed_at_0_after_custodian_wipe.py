#!/usr/bin/python3 -B
"""DIR15, B3: `set-time` signs a length of 0 for an acknowledged feed if one custodian has a new
disk and two are off.
Expected: the acknowledged segments play once the two custodians return. Control: the first
custodian keeps its disk.
"""
import shutil
import time
from harness.case import run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3", "p4"]) as site:
        shorten_certificate("camera")
        site.start_nodes("camera", "p1", "p2", "p3")
        publisher = site.start_feed("camera", NAME)
        name = site.wait_for_acknowledgements("camera", NAME, 5)["stream"]["versioned_name"]
        publisher.kill()
        site.stop_nodes("camera")
        site.start_nodes("p4")
        site.stop_nodes("p1", "p2", "p3")
        if not is_control:
            shutil.rmtree("p1")
        site.start_nodes("p1")
        site.run_checked("p4", "set-time")
        site.start_nodes("p2", "p3")
        time.sleep(5)
        site.run_checked("p4", "set-time")
        time.sleep(2)
        site.run_cli("p2", "export", "--all", "-o", "archive", "--copy")
        missing = site.list_unserved_segments("p2", name, 5)
        return (
            [
                f"acknowledged segments {missing} are not served; the feed is"
                f" {site.list_states('p2')[name]}"
            ]
            if missing
            else []
        )


run_case(detect_fault)

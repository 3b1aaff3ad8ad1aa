#!/usr/bin/python3 -B
"""CUS2, CUS3: a clip that a full directory refused is published later, without its video.

The refused `publish` exits with 1. Once the operator has freed the directory, the node restarts.
Expected: the name still plays its earlier version. --control leaves out the refused `publish`.
It publishes about 70,000 records through the control socket, so it takes several minutes.
"""
import signal
import time

from full_directory import fill_directory
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "publisher", "stolen", "/h", is_quiet=True)
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/goal")
        # The poles are stopped only to spare them the 70,000 records.
        site.stop_nodes("p1", "p2", "p3", signal_number=signal.SIGTERM)
        error = fill_directory("crew", "stolen")
        require_condition(error.get("code") == "quota_exceeded", f"no full directory: {error}")
        log_event(error["message"])
        if not is_control:
            video = create_video("second.y4m", 4, seed=1)
            refusal = site.run_cli("crew", "publish", "/h/replay/goal", video, "--timeout", 20)
            require_condition(refusal.returncode == 1, "the second clip was not refused")
        site.run_checked("crew", "revoke", "keys/stolen.cert")
        # A node evicts ended streams when it receives a record from a neighbour.
        site.partition_nodes("crew")
        site.start_nodes("p1", "p2", "p3")
        site.run_checked("p2", "safety", "announce", "Test")
        site.heal_partitions()
        require_condition(
            wait_until(lambda: site.get_reply("crew", "list_announcements")["result"], 240),
            "crew did not receive the record of p2",
        )
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        site.start_nodes("crew")
        time.sleep(20)
        log_event("versions on p2:", site.list_states("p2", "/h/replay"))
        status = site.get_publication("crew", "/h/replay/goal")
        log_event(status["stream"]["versioned_name"], {**status, "stream": None})
        download = site.run_cli("p2", "get", "/h/replay/goal", "--raw", "raw", "--timeout", 10)
        return ["the name no longer plays"] if download.returncode else []


run_case(detect_fault)

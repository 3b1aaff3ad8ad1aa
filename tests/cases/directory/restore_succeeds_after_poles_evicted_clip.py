#!/usr/bin/python3 -B
"""If all poles have evicted a withdrawn clip, `restore` must exit with 1 or return it to custody.

Trigger: the clip's publisher is still connected during `restore`. Control: it has left before.
"""
import signal
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/replay/goal"
POLES = ["p1", "p2", "p3"]
HANDOVER_TIME_S = 45


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", "editor", *POLES], settings=dict.fromkeys(POLES, "custody_mb=4")
    ) as site:
        site.start_nodes()
        versioned_name = site.publish_clip("crew", NAME, duration_s=16)
        log_event("custody_used_bytes:", site.get_status("p1")["custody_used_bytes"])
        site.run_checked("p1", "withdraw", NAME)
        time.sleep(1)
        site.publish_clip("editor", "/h/replay/encore", seed=1, duration_s=16)
        site.run_checked("p1", "withdraw", "/h/replay/encore", "--erase", "--yes")
        time.sleep(1)
        if is_control:
            site.stop_nodes("crew", signal_number=signal.SIGTERM)
        restoration = site.run_cli("p1", "restore", NAME)
        if restoration.returncode == 1:
            return []
        require_condition(restoration.returncode == 0, "restore failed with bad input")
        time.sleep(HANDOVER_TIME_S)
        log_event(
            "custody_used_bytes:",
            site.get_status("p1")["custody_used_bytes"],
            "is_safe_to_leave:",
            site.get_publication("crew", NAME).get("is_safe_to_leave"),
        )
        # The restart empties the poles' memory caches.
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        site.start_nodes(*POLES)
        if wait_until(lambda: not site.list_unserved_segments("p2", versioned_name, 1), 15):
            return []
        return [
            f"restore exited with 0 and the clip is {site.list_states('p2')[versioned_name]}, but"
            f" no pole has segments {site.list_unserved_segments('p2', versioned_name, 8)}"
        ]


run_case(detect_fault)

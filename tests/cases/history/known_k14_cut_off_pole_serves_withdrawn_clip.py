#!/usr/bin/python3 -B
"""K14 (DIR5, DIR6, ANN3): a pole that was cut off stops serving a withdrawn clip, and drops a
cleared announcement, within 60 s of its reconnection. Neither returns in a second partition.

During the first partition it must keep serving: it cannot tell that anything was withdrawn.
--control has no partition.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        stream = cluster.run_json(
            "c1", "publish", "/h/clip", create_distinct_video("clip.y4m", 4, amplitude=1)
        )["stream"]
        announcement = cluster.run_json("p3", "safety", "announce", "Leave the field.")
        require_condition(
            wait_until(lambda: cluster.run_json("p1", "safety", "list")["announcements"]),
            "p1 lacks the announcement",
        )
        if not is_control:
            cluster.partition_nodes("p3")
        cluster.run_checked("p1", "withdraw", "/h/clip")
        cluster.run_checked("p1", "safety", "clear", announcement["id"])

        def get_state():
            status = cluster.fetch_path("p3", f"/hls{stream['versioned_name']}/0.m4s")[0]
            return status, len(cluster.run_json("p3", "safety", "list")["announcements"])

        if not is_control:
            time.sleep(20)
            if (state := get_state()) != (200, 1):
                return f"expected (status, announcement count) (200, 1) while cut off, got {state}"
            cluster.heal_partitions()
        if not wait_until(lambda: get_state() == (410, 0), 60, 1):
            return f"expected (410, 0) within 60 s of the reconnection, got {get_state()}"
        cluster.partition_nodes("p3")
        time.sleep(15)
        if (state := get_state()) != (410, 0):
            return f"expected (410, 0) in a second partition, got {state}"


run_case(detect_fault)

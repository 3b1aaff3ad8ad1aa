#!/usr/bin/python3 -B
"""K3 (CUS2): `status` reports "safe to leave" with three copies 100 s after all custodians were
destroyed.
--control leaves the poles running.
"""
import shutil

from harness.case import run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p0 p0-p1 p1-p2 p2-p3", {"p0": "custody_mb=0"}) as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        cluster.run_checked(
            "c1",
            "publish",
            "/h/clip",
            create_distinct_video("clip.y4m", 4, amplitude=1),
            "--timeout",
            60,
        )
        custodians = ["p1", "p2", "p3"]
        while custodians and not is_control:
            cluster.stop_nodes(custodians[-1])
            shutil.rmtree(custodians.pop())
        wait_until(
            lambda: not cluster.get_status("c1")["publications"][-1]["is_safe_to_leave"],
            5 if is_control else 100,
        )
        status = cluster.get_status("c1")["publications"][-1]
        if status["is_safe_to_leave"] and len(custodians) < 3:
            return (
                f"is_safe_to_leave is true and min_copy_count is {status['min_copy_count']}, but no"
                " pole has a copy"
            )


run_case(detect_fault)

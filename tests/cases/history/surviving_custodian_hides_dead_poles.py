#!/usr/bin/python3 -B
"""`status` reports three copies 75 s after two of a site's three custodians were destroyed.

Expected: `is_safe_to_leave` becomes false, since no pole can replace the copies. --control destroys
the third custodian too.
"""
import shutil

from harness.case import run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p0 p0-p1 p1-p2 p2-p3", {"p0": "custody_mb=0"}) as cluster:

        def get_publication():
            return cluster.get_status("c1")["publications"][-1]

        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_distinct_video("clip.y4m", 4, amplitude=1)
        cluster.run_checked("c1", "publish", "/h/clip", video, "--timeout", 60)
        for pole in ("p3", "p2", "p1") if is_control else ("p3", "p2"):
            cluster.stop_nodes(pole)
            shutil.rmtree(pole)
        timeout_s = 100 if is_control else 75
        if not wait_until(lambda: not get_publication()["is_safe_to_leave"], timeout_s, 1):
            return f"is_safe_to_leave is true; min_copy_count={get_publication()['min_copy_count']}"


run_case(detect_fault)

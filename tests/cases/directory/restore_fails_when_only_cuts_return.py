#!/usr/bin/python3 -B
"""DIR9: `restore` exits 1 and says that nothing returned, although it put a cut back on air.

The source's retention period has ended. Expected: exit 0, and the cut is listed. Control: no
retention period.
"""
import time
from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip(
            "crew", "/h/source", *(() if is_control else ("--retention", "12")), duration_s=6
        )
        cut_name = site.run_json("crew", "cut", "/h/source", "/h/cut", "--duration", "4")["stream"][
            "versioned_name"
        ]
        site.run_checked("p1", "withdraw", "/h/source")
        time.sleep(14)
        require_condition(
            site.fetch_path("p2", f"/hls{cut_name}/0.m4s").status == 410, "the cut is not withdrawn"
        )
        restoration = site.run_cli("p1", "restore", "/h/source")
        time.sleep(2)
        require_condition(
            site.fetch_path("p2", f"/hls{cut_name}/0.m4s").status == 200, "the cut has not returned"
        )
        return (
            [f"the cut is served again, but restore exited with {restoration.returncode}"]
            if restoration.returncode
            else []
        )


run_case(detect_fault)

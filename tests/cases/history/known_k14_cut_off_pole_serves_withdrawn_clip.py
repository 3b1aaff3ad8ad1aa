#!/usr/bin/python3 -B
"""K14 (DIR6, ANN3): a cut-off pole serves a withdrawn clip and lists a cleared announcement.

--control has no partition.
"""
from cluster import Cluster, create_video, require_condition, run_scenario, wait_until


def run_test(checkout, is_control):
    with Cluster(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        stream = cluster.run_checked(
            "c1", "publish", "/h/clip", create_video("clip.y4m", 4, amplitude=1)
        )["stream"]
        announcement = cluster.run_checked("p3", "safety", "announce", "Leave the field.")
        require_condition(
            wait_until(lambda: cluster.run_checked("p1", "safety", "list")["announcements"]),
            "p1 lacks the announcement",
        )
        if not is_control:
            cluster.partition_nodes("p3")
        cluster.run_checked("p1", "withdraw", "/h/clip")
        cluster.run_checked("p1", "safety", "clear", announcement["id"])
        if not wait_until(
            lambda: cluster.fetch_url("p3", f"/hls{stream['versioned_name']}/0.m4s")[0] != 200,
            65,
            1,
        ):
            announcement_count = len(cluster.run_checked("p3", "safety", "list")["announcements"])
            return (
                "65 s after the withdrawal p3 serves the clip, and lists"
                f" {announcement_count} cleared announcement"
            )


run_scenario(run_test)

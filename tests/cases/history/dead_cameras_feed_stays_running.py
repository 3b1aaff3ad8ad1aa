#!/usr/bin/python3 -B
"""A feed is listed as running 70 s after its camera lost power. --control restarts the daemon."""
from cluster import Cluster, create_video, require_condition, run_scenario, wait_until


def run_test(checkout, is_control):
    with Cluster(checkout, "c1-p1 p1-p2 p2-p3") as cluster:

        def has_acknowledged_segment():
            publications = cluster.get_status("c1")["publications"]
            return any(item["fully_acknowledged_count"] for item in publications)

        def has_ended():
            return cluster.run_checked("p3", "ls")["streams"][0]["segment_count"]

        cluster.start_nodes()
        cluster.wait_for_routes()
        video = create_video("feed.y4m", 4, amplitude=1)
        publisher = cluster.spawn_cli("c1", "publish", "/h/live", video, "--live", "--loop")
        require_condition(wait_until(has_acknowledged_segment, 40), "no acknowledged segment")
        cluster.stop_nodes("c1")
        publisher.kill()
        if is_control:
            cluster.start_nodes("c1")
        if not wait_until(has_ended, 70, 2):
            return "ls lists the feed as running"


run_scenario(run_test)

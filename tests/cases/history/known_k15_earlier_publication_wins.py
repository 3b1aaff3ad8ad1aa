#!/usr/bin/python3 -B
"""K15 (COR2): after both `publish` commands exit 0, the name resolves to the earlier publication.

--control has no partition.
"""
import time

from cluster import Cluster, create_video, run_scenario


def run_test(checkout, is_control):
    with Cluster(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6 c2-p6") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        if not is_control:
            cluster.partition_nodes("c1", "p1", "p2", "p3")
        for node, title in (("c1", "first"), ("c1", "second"), ("c2", "third")):
            cluster.run_checked(
                node,
                "publish",
                "/h/clip",
                create_video("clip.y4m", 2, title, 1),
                "--title",
                title,
                "--timeout",
                40,
            )
            time.sleep(5)
        cluster.heal_partition()
        cluster.wait_for_routes()
        time.sleep(12)
        titles = {cluster.run_checked(pole, "ls")["streams"][0]["title"] for pole in cluster.poles}
        if titles != {"third"}:
            return f"expected the title 'third' on every pole, got {titles}"


run_scenario(run_test)

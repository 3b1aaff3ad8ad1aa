#!/usr/bin/python3 -B
"""K15 (COR2): after both `publish` commands exit 0, the name must resolve to the later publication.

Every version must stay fetchable, and a publication after the partition must win.

--control has no partition.
"""
import time

from harness.case import run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3 p3-p4 p4-p5 p5-p6 c2-p6") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        if not is_control:
            cluster.partition_nodes("c1", "p1", "p2", "p3")

        def publish_clip(node, title):
            return cluster.run_json(
                node,
                "publish",
                "/h/clip",
                create_distinct_video("clip.y4m", 2, title, 1),
                "--title",
                title,
                "--timeout",
                40,
            )["stream"]["versioned_name"]

        def list_titles():
            return {cluster.run_json(pole, "ls")["streams"][0]["title"] for pole in cluster.poles}

        versions = []
        for node, title in (("c1", "first"), ("c1", "second"), ("c2", "third")):
            versions.append(publish_clip(node, title))
            time.sleep(5)
        cluster.heal_partitions()
        cluster.wait_for_routes()
        time.sleep(12)
        if (titles := list_titles()) != {"third"}:
            return f"expected the title 'third' on every pole, got {titles}"
        for index, version in enumerate(versions):
            if cluster.run_cli("p6", "get", version, "--raw", f"raw-{index}").returncode != 0:
                return f"cannot get {version}"
        publish_clip("c1", "fourth")
        if not wait_until(lambda: list_titles() == {"fourth"}, 20, 1):
            return f"expected the title 'fourth' on every pole, got {list_titles()}"


run_case(detect_fault)

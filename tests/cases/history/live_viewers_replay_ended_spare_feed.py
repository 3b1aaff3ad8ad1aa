#!/usr/bin/python3 -B
"""DIR12, COR2: live viewers are moved to the start of an ended recording, and do not move back.
A spare camera records 44 s out of range, stops, and then comes into range to hand over. The main
camera runs throughout and takes the name back within 2 s. --control gives the recording another
name.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import PageViewer, SessionViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 c2-p1 p1-p2 p2-p3 m1-p1") as cluster:
        cluster.partition_nodes("c2")
        cluster.start_nodes()
        cluster.wait_for_routes("c1", *cluster.poles)
        main_camera = cluster.spawn_cli(
            "c1", "publish", NAME, create_distinct_video("main.y4m", 10, 1, 1), "--live", "--loop"
        )
        time.sleep(5)
        cluster.spawn_cli(
            "c2",
            "publish",
            "/h/live/spare" if is_control else NAME,
            create_distinct_video("spare.y4m", 44, 2, 1),
            "--live",
        )
        time.sleep(35)
        viewers = [
            PageViewer(cluster, "p1", NAME),
            PageViewer(cluster, "p3", NAME),
            SessionViewer(cluster, "m1", NAME),
        ]

        def get_publication(node):
            return cluster.get_status(node)["publications"][-1]

        require_condition(
            wait_until(lambda: get_publication("c2")["stream"]["segment_count"], 30),
            "the spare feed did not end",
        )
        spare_version = get_publication("c2")["stream"]["version"]
        # The main camera checks for a later version with each segment, so the window is widest just
        # after one.
        segment_count = get_publication("c1")["segment_count"]
        wait_until(lambda: get_publication("c1")["segment_count"] > segment_count, interval_s=0.02)
        cluster.heal_partitions()
        cluster.wait_for_routes()
        time.sleep(25)
        print(*(viewer.format_summary() for viewer in viewers), sep="\n")
        stream = cluster.run_json("p3", "ls", NAME)["streams"][0]
        print(
            f"ended recording: v={spare_version}; ls: v={stream['version']},"
            f" segment_count={stream['segment_count']}"
        )
        require_condition(
            main_camera.poll() is None and stream["segment_count"] is None,
            "the main camera is not on air",
        )
        require_condition(
            not any(viewer.exception for viewer in viewers), "a viewer raised an exception"
        )
        if count := sum(viewer.positions[-1][0] == spare_version for viewer in viewers):
            return (
                f"after 25 s, {count} of {len(viewers)} live viewers still play the ended recording"
            )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""PUB1, PUB7: `publish --live` prints "safe to leave" for a feed that no pole has.

The camera records out of range. During the final wait for custody its daemon restarts on an older
image of its disk, which has an earlier feed of the same name. --control restarts on the same disk.
"""
import shutil
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        earlier = cluster.run_json(
            "c1", "publish", NAME, create_distinct_video("earlier.y4m", 4, 1, 1), "--live"
        )["stream"]
        cluster.stop_nodes("c1", signal_number=signal.SIGTERM)
        shutil.copytree("c1", "c1.image")
        cluster.start_nodes("c1")
        cluster.wait_for_routes()
        cluster.partition_nodes("c1")
        publisher = cluster.spawn_cli(
            "c1",
            "publish",
            NAME,
            create_distinct_video("feed.y4m", 16, 2, 1),
            "--live",
            "--digests",
            "digests",
            "--timeout",
            40,
        )
        require_condition(
            wait_until(
                lambda: any(
                    (item["stream"] or {}).get("segment_count") == 8
                    for item in cluster.get_status("c1")["publications"]
                ),
                40,
            ),
            "the feed did not finish",
        )
        time.sleep(2)
        cluster.stop_nodes("c1")
        if not is_control:
            shutil.rmtree("c1")
            shutil.copytree("c1.image", "c1")
        cluster.heal_partitions()
        cluster.start_nodes("c1")
        cluster.finish_cli(publisher)
        stream = publisher.result.get("stream", {})
        print(f"earlier feed: {earlier['versioned_name']} ({earlier['duration']} s)")
        print(
            f"publish: exit {publisher.returncode},"
            f" is_safe_to_leave={publisher.result.get('is_safe_to_leave')},"
            f" {stream.get('versioned_name')} ({stream.get('duration')} s)"
        )
        if publisher.returncode == 1 and not is_control:
            return None
        require_condition(publisher.returncode == 0, "publish failed")
        time.sleep(10)
        cluster.run_checked("p3", "get", NAME, "--raw", "raw")
        missing_count = len(set(open("digests")) - set(open("raw/SHA256SUMS")))
        if missing_count:
            return f"publish exited 0, but {missing_count} of its 32 layers are on no node"


run_case(detect_fault)

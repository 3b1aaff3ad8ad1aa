#!/usr/bin/python3 -B
"""EXP8: `export --all` exits 0 without an acknowledged feed, because an emptied pole counts as
an answer.
The camera and its three custodians lose power, and only p3 returns, with an empty disk.
--control keeps p3's disk.
"""
import shutil

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 c1-p2 c1-p3 p1-p2 p2-p3 p3-p4 p4-p5") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        publisher = cluster.spawn_cli(
            "c1",
            "publish",
            "/h/live/main",
            create_distinct_video("feed.y4m", 40, amplitude=1),
            "--live",
        )
        acknowledged_count = 6
        require_condition(
            wait_until(
                lambda: any(
                    item["fully_acknowledged_count"] >= acknowledged_count
                    for item in cluster.get_status("c1")["publications"]
                ),
                35,
            ),
            f"fewer than {acknowledged_count} segments were acknowledged",
        )
        publisher.kill()
        cluster.stop_nodes("c1", "p1", "p2", "p3")
        if not is_control:
            shutil.rmtree("p3")
        cluster.start_nodes("p3")
        cluster.wait_for_routes()
        export = cluster.run_cli(
            "p5", "export", "--all", "-o", "archive", "--copy", "--timeout", 10
        )
        if export.returncode not in (0, 3):
            return f"export exited with {export.returncode}"
        saved_count = sum(file["segment_count"] for file in export.result.get("files", []))
        if export.returncode == 0 and saved_count < acknowledged_count:
            return (
                f"export --all exited 0 with {saved_count} of {acknowledged_count} acknowledged"
                f" segments: {export.result}"
            )


run_case(detect_fault)

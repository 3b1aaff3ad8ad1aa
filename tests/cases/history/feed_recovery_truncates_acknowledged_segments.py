#!/usr/bin/python3 -B
"""B3, CUS1: a restarted camera signs a final length that permanently hides acknowledged segments.
The camera and its three custodians lose power. The camera returns on an older image of its disk
and p3 with an empty disk; p1 and p2 return 45 s later with their disks intact. --control keeps
p3's disk.
"""
import shutil
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 c1-p2 c1-p3 p1-p2 p2-p3 p3-p4 p4-p5") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        publisher = cluster.spawn_cli(
            "c1", "publish", NAME, create_distinct_video("feed.y4m", 60, amplitude=1), "--live"
        )
        time.sleep(7)
        cluster.daemons["c1"].send_signal(signal.SIGSTOP)
        shutil.copytree("c1", "c1.image")
        cluster.daemons["c1"].send_signal(signal.SIGCONT)
        acknowledged_count = 12
        require_condition(
            wait_until(
                lambda: cluster.get_status("c1")["publications"][-1]["fully_acknowledged_count"]
                >= acknowledged_count,
                40,
            ),
            f"fewer than {acknowledged_count} segments were acknowledged",
        )
        publisher.kill()
        cluster.stop_nodes("c1", "p1", "p2", "p3")
        shutil.rmtree("c1")
        shutil.copytree("c1.image", "c1")
        if not is_control:
            shutil.rmtree("p3")
        cluster.start_nodes("c1", "p3")
        time.sleep(45)
        cluster.start_nodes("p1", "p2")
        cluster.wait_for_routes()
        time.sleep(15)
        export = cluster.run_cli("p1", "export", NAME, "-o", "feed.mkv", "--copy")
        reply, payloads = cluster.call_method(
            "p1",
            "fetch_segment",
            name=NAME,
            segment=acknowledged_count - 1,
            layer_count=4,
            is_playback=False,
            timeout=10,
        )
        print(
            f"export on p1: exit {export.returncode},"
            f" {export.result.get('segment_count')} segments, gaps={export.result.get('gaps')}"
        )
        print(f"segment {acknowledged_count - 1} on p1: {reply}")
        if not payloads:
            return (
                f"{export.result.get('segment_count')} of {acknowledged_count} acknowledged"
                " segments are retrievable from two intact custodians"
            )


run_case(detect_fault)

#!/usr/bin/python3 -B
"""DIR12, B4: the version that a daemon restart interrupts never gets its end if `publish`
continues.
Its HLS playlist never gets EXT-X-ENDLIST, and a session on it starts at its last segment and never
ends. --control kills `publish` together with the daemon, so no later version exists.
"""
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.history import HistorySite
from harness.video import create_distinct_video
from harness.viewers import HlsViewer, SessionViewer

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c1-p1 p1-p2 p2-p3") as cluster:
        cluster.start_nodes()
        cluster.wait_for_routes()
        publisher = cluster.spawn_cli(
            "c1", "publish", NAME, create_distinct_video("feed.y4m", 20, amplitude=1), "--live"
        )
        time.sleep(13.5)
        versioned_name = cluster.get_status("c1")["publications"][-1]["stream"]["versioned_name"]
        cluster.stop_nodes("c1")
        if is_control:
            publisher.kill()
        cluster.start_nodes("c1")
        require_condition(
            is_control or cluster.finish_cli(publisher).returncode == 0, "publish failed"
        )
        wait_until(
            lambda: cluster.call_method("p3", "resolve_name", name=versioned_name, timeout=3)[0][
                "result"
            ]["segment_count"],
            70,
        )
        viewers = [
            SessionViewer(cluster, "p3", versioned_name),
            HlsViewer(cluster, "p3", versioned_name),
        ]
        have_all_ended = wait_until(lambda: all(viewer.ending for viewer in viewers), 40)
        print(*(viewer.format_summary() for viewer in viewers), sep="\n")
        require_condition(
            not any(viewer.exception for viewer in viewers), "a viewer raised an exception"
        )
        if not have_all_ended:
            return f"110 s after the restart, playback of the 12 s of {versioned_name} does not end"


run_case(detect_fault)

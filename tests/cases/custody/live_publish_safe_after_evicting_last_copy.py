#!/usr/bin/python3 -B
"""PUB1, CUS2, CUS4: `publish --live` prints "safe to leave" and exits 0, although its daemon says
that the feed is not safe and has evicted the last copy of unacknowledged segments.

p1-p3 acknowledge the start of a feed and are destroyed; p0 (custody_mb = 0) stays in range. The
camera's backlog then displaces those segments. p4-p6 start later. Expected: exit 0 only if poles
hold every segment. --control gives the camera a large store. Harness: tests/cases/custody.
"""
import signal

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

OLD_POLES, NEW_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]


def detect_fault(checkout, is_control):
    nodes = ["cam", "p0", *OLD_POLES, *NEW_POLES]
    settings = {
        "cam": "cache_mb=1\n" + ("" if is_control else "custody_mb=18"),
        "p0": "custody_mb=0\ncache_mb=1",
    }
    with CustodySite(
        checkout, nodes, [("p0", node) for node in nodes if node != "p0"], settings
    ) as site:

        def get_publication():
            return {
                key: value
                for key, value in (site.list_named_publications("cam") or [{}])[0].items()
                if key != "stream"
            }

        site.start_nodes("cam", "p0", *OLD_POLES)
        video = create_centred_video("input.y4m", 4, amplitude=64)
        publisher = site.spawn_cli("cam", "publish", "/h/live", video, "--live", "--loop")
        require_condition(
            wait_until(lambda: get_publication().get("fully_acknowledged_count", 0) >= 6, 60),
            "6 acknowledged",
        )
        site.stop_nodes(*OLD_POLES)
        log_event(get_publication(), site.get_status("cam")["custody_used_bytes"])
        require_condition(
            wait_until(lambda: get_publication()["fully_acknowledged_count"] == 0, 100),
            "the loss is noticed",
        )
        log_event(get_publication())
        wait_until(lambda: is_control or get_publication()["missing_count"] >= 3, 60)
        publisher.send_signal(signal.SIGINT)
        site.start_nodes(*NEW_POLES)
        has_exited = wait_until(lambda: publisher.poll() is not None, 60)
        log_event(get_publication())
        if not has_exited:
            log_event("publish still waits")
            return True
        site.finish_cli(publisher)
        stream_id = site.list_named_publications("cam")[0]["stream"]["id"]
        stored = set().union(
            *(site.list_stored_segments(node, stream_id) for node in ["cam", *NEW_POLES])
        )
        lost_segments = set(range(get_publication()["segment_count"])) - stored
        log_event("segments on no node:", sorted(lost_segments))
        return publisher.returncode == 0 and bool(lost_segments)


run_case(detect_fault)

#!/usr/bin/python3 -B
"""PUB1, PUB7, CUS3: `publish --live` exits 0 although a daemon crash lost several of its segments.
The camera is out of range and its disk stalls in one sync. Five segments later its daemon is
killed, and starts again in range. Expected: poles get each segment once, and `publish` exits 0.
--control leaves the stall out.
"""
from harness.case import log_event, read_lines, require_condition, run_case, wait_until
from harness.sites.custody import LAYER_COUNT, CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 15


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", *POLES]) as site:
        site.start_nodes()
        publisher = site.spawn_cli(
            "cam",
            "publish",
            "/h/live",
            create_centred_video("input.y4m", 2 * SEGMENT_COUNT),
            "--live",
            "--digests",
            "digests",
            "--timeout",
            "40",
        )

        def wait_for_segments(segment_count):
            require_condition(
                wait_until(
                    lambda: any(
                        item["segment_count"] >= segment_count
                        for item in site.list_named_publications("cam")
                    ),
                    40,
                ),
                f"the feed reaches {segment_count} segments",
            )

        wait_for_segments(3)
        site.isolate_nodes("cam")
        tracer = (
            None
            if is_control
            else site.inject_disk_fault("cam", "fsync,fdatasync", "delay_enter=20s")
        )
        wait_for_segments(9)
        site.daemons["cam"].kill()
        if tracer:
            tracer.kill()
        site.stop_nodes("cam")
        site.isolate_nodes()
        site.start_nodes("cam")
        if site.finish_cli(publisher).returncode != 0:
            return True
        require_condition(
            len(read_lines("digests")) == SEGMENT_COUNT * LAYER_COUNT, "the whole input was encoded"
        )
        stream_ids = [item["stream"]["id"] for item in site.list_named_publications("cam")]
        stored_count = len(
            {
                (stream_id, segment)
                for stream_id in stream_ids
                for node in site.nodes
                for segment in site.list_stored_segments(node, stream_id)
            }
        )
        log_event(f"segments stored on any node: {stored_count}; expected {SEGMENT_COUNT}")
        site.run_cli("p1", "export", "/h/live", "-o", "archive.mkv", "--copy")
        return stored_count != SEGMENT_COUNT


run_case(detect_fault)

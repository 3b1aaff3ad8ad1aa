#!/usr/bin/python3 -B
"""EXP5, EXP7: a repeated `export --all` ignores FILE.partial of a feed whose oldest segments
have expired meanwhile.
p1-p3 hold the first 40 s of a feed, and p4-p6 the rest. The first run reaches only p1-p3 and the
second only p4-p6, so together they fetch everything. With --control, the feed has no --retention.
"""
import glob
import json
import os
import signal

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

FIRST_POLES, SECOND_POLES = ("p1", "p2", "p3"), ("p4", "p5", "p6")
DURATION_S, FIRST_SEGMENT_COUNT, RETENTION_S = 50, 20, 60


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, ["camera", *FIRST_POLES, *SECOND_POLES]) as site:

        def export_archive(node):
            export = site.run_cli(
                node, "export", "--all", "--copy", "--timeout", 3, "-o", "archive", "--json"
            )
            return [gap for file in json.loads(export.output)["files"] for gap in file["gaps"]]

        site.start_nodes("camera", *FIRST_POLES)
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("input.mp4", DURATION_S),
            "--live",
            *(() if is_control else ("--retention", RETENTION_S)),
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= FIRST_SEGMENT_COUNT
                for status in site.list_publications("camera")
            ),
            90,
        )
        site.stop_nodes(*FIRST_POLES)
        site.start_nodes(*SECOND_POLES)
        assert site.finish_cli(publish).returncode == 0
        site.stop_nodes("camera")
        site.start_nodes(*FIRST_POLES)
        for pole in SECOND_POLES:
            site.daemons[pole].send_signal(signal.SIGSTOP)
        assert all(gap["first_segment"] >= FIRST_SEGMENT_COUNT for gap in export_archive("p1"))
        assert glob.glob(
            "archive/*.partial/*.segment"
        ), "expected the first run to leave FILE.partial"

        site.stop_nodes(*FIRST_POLES)
        for pole in SECOND_POLES:
            site.daemons[pole].send_signal(signal.SIGCONT)
        wait_for_condition(
            lambda: is_control
            or "expired"
            in site.run_cli(
                "p4",
                "get",
                "/h/live",
                "--duration",
                2,
                "--timeout",
                1,
                "--raw",
                "probe",
                is_quiet=True,
            ).errors,
            80,
            "segment 0 to expire",
        )
        gaps = [gap for gap in export_archive("p4") if gap["first_segment"] < FIRST_SEGMENT_COUNT]
        print(*sorted(os.listdir("archive")), sep="\n")
        return [
            f"the second run reports a gap that the first run had fetched: {gap}" for gap in gaps
        ]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""PUB1, CLI1: after a daemon restart, `publish --live` reports an earlier feed of the name as
its own.
A feed of 2 s is published, then one of 6 s while p3 is off. The camera's daemon restarts while the
second command waits for custody; with --control, it does not restart.
"""
import json
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        first = site.run_checked(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("first.mp4", 2),
            "--live",
            "--json",
        )
        first_version = json.loads(first.output)["stream"]["version"]
        site.stop_nodes("p3")
        publish = site.spawn_cli(
            "camera",
            "publish",
            "/h/live",
            create_numbered_video("second.mp4", 6, 1000),
            "--live",
            "--json",
        )
        wait_for_condition(
            lambda: any(
                (status["stream"] or {}).get("segment_count") == 3
                for status in site.list_publications("camera")
            )
        )
        time.sleep(1)
        if not is_control:
            site.stop_nodes("camera", signal_number=signal.SIGTERM)
            site.start_nodes("camera")
        site.start_nodes("p3")
        assert site.finish_cli(publish).returncode == 0
        stream = json.loads(publish.output)["stream"]
        observed = site.export_frame_numbers("p1", f"/h/live/v={stream['version']}")
        print(
            f"first version {first_version}; reported version {stream['version']} has frames"
            f" {format_ranges(observed)}"
        )
        if stream["version"] != first_version:
            return []
        return [f"the second publish reports version {first_version}, which is the earlier feed"]


run_case(detect_fault)

#!/usr/bin/python3 -B
"""After a daemon restart, a waiting `publish` publishes its clip again, above a correction or a
later withdrawal."""
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges, read_frame_numbers


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, nodes=("camera", "office", "p1", "p2", "p3")) as site:
        site.start_nodes(
            "camera", "office", "p1", "p2"
        )  # With two poles, `publish` waits for custody.
        first_path, second_path = create_numbered_video("first.mp4", 4), create_numbered_video(
            "second.mp4", 4, 1000
        )
        names = ("/h/corrected", "/h/withdrawn")
        commands = [
            site.spawn_cli("camera", "publish", name, first_path, "--preset", "light")
            for name in names
        ]
        wait_for_condition(
            lambda: all(
                name in site.run_cli("office", "ls", is_quiet=True).output for name in names
            ),
            description="the first versions",
        )
        time.sleep(0.5)
        if not is_control:
            site.stop_nodes("camera")
        site.start_nodes("p3")
        for name in names:
            site.run_checked("office", "publish", name, second_path, "--preset", "light")
            assert site.export_frame_numbers("p1", name)[0] == 1000
        site.run_checked("office", "withdraw", "/h/withdrawn")
        if not is_control:
            site.start_nodes("camera")
        for command in commands:
            site.finish_cli(command, timeout_s=60)
        time.sleep(2)
        site.run_cli("p1", "ls", "--all")
        faults, frames = [], site.export_frame_numbers("p1", "/h/corrected")
        if frames[0] != 1000:
            faults.append(
                f"/h/corrected has frames {format_ranges(frames)}, expected the correction"
                " 1000-1119"
            )
        if site.run_cli("p1", "get", "/h/withdrawn", "--copy", "-o", "out.mkv").returncode == 0:
            faults.append(
                "/h/withdrawn is served, with frames"
                f" {format_ranges(read_frame_numbers('out.mkv'))}"
            )
        return faults


run_case(detect_fault)

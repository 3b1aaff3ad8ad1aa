#!/usr/bin/python3 -B
"""Without --force, `get` replaces a file that was created while it downloaded."""
import os
import shutil
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        site.run_checked(
            "camera", "publish", "/h/clip", create_numbered_video("a.mp4", 6), "--preset", "light"
        )
        site.stop_nodes("camera", "p1", "p2", "p3", signal_number=signal.SIGTERM)
        shutil.rmtree("camera")
        site.start_nodes("camera", "p1")
        wait_for_condition(
            lambda: "/h/clip" in site.run_cli("camera", "ls", is_quiet=True).output,
            description="the record",
        )
        site.daemons["p1"].send_signal(signal.SIGSTOP)  # The download waits for this custodian.

        def create_other_file():
            with open("out.mkv", "w") as file:
                file.write("another file")

        if is_control:
            create_other_file()
        get = site.spawn_cli("camera", "get", "/h/clip", "--copy", "-o", "out.mkv")
        if not is_control:
            wait_for_condition(
                lambda: os.path.exists("out.mkv.partial"), description="the download's start"
            )
            time.sleep(0.5)
            assert get.poll() is None
            create_other_file()
        site.daemons["p1"].send_signal(signal.SIGCONT)
        site.finish_cli(get)
        is_kept = open("out.mkv", "rb").read() == b"another file"
        return [] if is_kept else [f"get exited with {get.returncode} and replaced out.mkv"]


run_case(detect_fault)

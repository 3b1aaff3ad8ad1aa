#!/usr/bin/python3 -B
"""CUS10: after `withdraw --erase`, a pole that restarted with 4 MiB free must reuse the space.

Needs root. Control: the disk has 16 MiB free instead of 4.
"""
import os
import signal
import subprocess
import time

from harness.case import run_case
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        mount_filesystem("p1", "-t", "tmpfs", "-o", "size=90m", "tmpfs")
        site.start_nodes()
        run_ffmpeg(
            "-f",
            "lavfi",
            "-i",
            "testsrc2=320x180:d=2:r=30,noise=alls=60:allf=t",
            "-preset",
            "ultrafast",
            "-threads",
            1,
            "noise.mp4",
        )
        site.run_checked(
            "camera",
            "publish",
            "/h/large",
            "noise.mp4",
            "--preset",
            "light",
            "--loop",
            "--duration",
            80,
        )
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        subprocess.run("cat /dev/zero > p1/filler", shell=True, stderr=subprocess.DEVNULL)
        free_bytes = (16 if is_control else 4) << 20
        os.truncate("p1/filler", os.path.getsize("p1/filler") - free_bytes)
        site.start_nodes("p1")
        print("store.db has", os.path.getsize("p1/store.db"), "bytes")
        site.run_checked("p2", "withdraw", "/h/large", "--erase", "--yes")
        time.sleep(15)
        publish = site.run_cli(
            "camera",
            "publish",
            "/h/small",
            create_numbered_video("small.mp4", 2),
            "--preset",
            "light",
            "--timeout",
            25,
        )
        errors = [line for line in open("p1.log") if "[error]" in line]
        print("log size:", os.path.getsize("p1/store.db-wal"))
        print(*errors[-2:], sep="", end="")
        if publish.returncode == 0:
            return []
        return [f"p1 takes no 2 s clip 40 s after the erasure; it logged {len(errors)} errors"]


run_case(detect_fault)

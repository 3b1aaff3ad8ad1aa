#!/usr/bin/python3 -B
"""EXP5, EXP7, EXP8: a power loss after `export --all` exits 0 loses files and blocks later runs.

The archive is on a loop-mounted ext4 image, so this needs root. A copy of the image, taken when the
command has exited, is the disk after a power loss. With --control, the script syncs first.
"""
import glob
import os
import shutil
import subprocess

from harness.case import run_case
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

CLIP_COUNT = 4


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        for index in range(CLIP_COUNT):
            site.run_checked(
                "camera",
                "publish",
                f"/h/clip{index}",
                create_numbered_video("clip.mp4", 2, 100 * index),
            )
        subprocess.run(
            ["mkfs.ext4", "-q", "disk.img", "64M"], check=True, stdout=subprocess.DEVNULL
        )
        mount_filesystem("disk", "-o", "loop", "disk.img")
        site.run_checked("p1", "export", "--all", "--copy", "-o", "disk/archive")
        if is_control:
            subprocess.run(["sync", "-f", "disk"], check=True)
        shutil.copy("disk.img", "recovered.img")
        mount_filesystem("recovered", "-o", "loop", "recovered.img")
        for path in sorted(glob.glob("recovered/archive/*")):
            print(f"{os.path.getsize(path):8} {path}")
        faults = []
        if (file_count := len(glob.glob("recovered/archive/*.mkv"))) < CLIP_COUNT:
            faults.append(
                f"after exit 0 and a power loss, the archive has {file_count} of {CLIP_COUNT} video"
                " files"
            )
        exit_codes = [
            site.run_cli("p1", "export", "--all", "--copy", "-o", "recovered/archive").returncode
            for _ in range(2)
        ]
        if exit_codes[-1] != 0:
            faults.append(
                f"with every pole reachable, repeating the command exits with {exit_codes};"
                " expected 0"
            )
        return faults


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A subcommand exits 0 although its result could not be written to standard output."""
import os

from harness.case import run_case
from harness.disks import mount_filesystem
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        mount_filesystem("disk", "-t", "tmpfs", "-o", "size=64k", "tmpfs")
        if not is_control:
            with open("disk/filler", "wb") as file:
                file.write(bytes(65536))
        faults = []
        for arguments in (
            ("publish", "/h/clip", create_numbered_video("a.mp4", 2), "--preset", "light"),
            ("ls",),
        ):
            with open("disk/result.json", "w") as file:
                process = site.run_cli("camera", *arguments, "--json", stdout=file)
            if process.returncode == 0 and not os.path.getsize("disk/result.json"):
                faults.append(f"{arguments[0]} --json exited with 0, and its output file is empty")
        return faults


run_case(detect_fault)

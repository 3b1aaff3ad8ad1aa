#!/usr/bin/python3 -B
"""DIR13, B3: `revoke --keep-before now` never voids video that had reached the poles.

A key has 70 clips, so its revocation has two records. Trigger: the disk of the operator's daemon
is full. Control: it has space. It mounts a tmpfs, so it needs root.
"""
import os
import subprocess
import time
from harness.case import require_condition, run_case
from harness.disks import mount_tmpfs
from harness.sites.directory import DirectorySite

CLIP_COUNT, BATCH_SIZE = 70, 23


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "operator", "p1", "p2", "p3"]) as site:
        os.mkdir("operator")
        mount_tmpfs("operator", 64)
        try:
            site.start_nodes()
            source = site.publish_clip("crew", "/h/replay/source")
            for first_index in range(1, CLIP_COUNT, BATCH_SIZE):
                cuts = [
                    site.spawn_cli(
                        "crew", "cut", source, f"/h/replay/take-{index:02}", "--duration", 2
                    )
                    for index in range(first_index, first_index + BATCH_SIZE)
                ]
                require_condition(
                    all(site.finish_cli(cut, is_quiet=True).returncode == 0 for cut in cuts),
                    "a cut failed",
                )
            time.sleep(3)
            if not is_control:
                status = os.statvfs("operator")
                with open("operator/filler", "wb") as file:
                    file.write(bytes(status.f_bavail * status.f_frsize - (4 << 20)))
            for _ in range(2):
                site.run_cli("operator", "revoke", "keys/crew.cert", "--keep-before", "now")
            time.sleep(15)
            states = site.list_states("p1")
            require_condition(
                len(states) == CLIP_COUNT, f"expected {CLIP_COUNT} versions, got {len(states)}"
            )
            voided = [name for name, state in states.items() if state != "active"]
            return (
                [f"{len(voided)} of {CLIP_COUNT} clips are not served, such as {voided[0]}"]
                if voided
                else []
            )
        finally:
            subprocess.run(["umount", "--lazy", "operator"])


run_case(detect_fault)

#!/usr/bin/python3 -B
"""A repeated `publish --retention` exits with 0 though no pole can store it. AREA: history.

Trigger: the custodians' disks have 4 MiB free during the repeat. The publisher leaves, and the
poles restart (SIGTERM). --control leaves the disks empty.
Expected: `publish` fails, or the clip plays for a whole period after the repeat (DIR7, CUS2).
"""
import os
import signal
import subprocess
import time

from harness.case import require_condition, run_case
from harness.disks import LoopDisk
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

RETENTION_S = 45


def detect_fault(checkout, is_control):
    with HistorySite(checkout, "c-p0 p0-p1 p1-p2 p0-p2") as cluster:
        disks = [LoopDisk(pole, 96) for pole in cluster.poles]
        cluster.start_nodes()
        cluster.wait_for_routes()
        arguments = [
            "publish",
            "/h/clip",
            create_distinct_video("clip.y4m", 2),
            "--preset",
            "light",
        ]
        arguments += ["--retention", f"{RETENTION_S}s", "--timeout", 10]
        cluster.run_checked("c", *arguments)
        first_time = time.monotonic()
        time.sleep(31)
        for pole in () if is_control else cluster.poles:
            space = os.statvfs(pole)
            filler_bytes = space.f_bavail * space.f_frsize - (4 << 20)
            subprocess.run(["fallocate", "-l", str(filler_bytes), f"{pole}/filler"], check=True)
        repeat_time = time.monotonic()
        if cluster.run_cli("c", *arguments).returncode != 0:
            require_condition(not is_control, "the repeat failed")
            return None
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
        cluster.start_nodes(*cluster.poles)
        time.sleep(max(0, first_time + RETENTION_S + 10 - time.monotonic()))
        download = cluster.run_cli("p1", "get", "/h/clip", "-o", "copy.mkv", "--copy")
        age_s = time.monotonic() - repeat_time
        require_condition(age_s < RETENTION_S, "the check came after the retention period")
        cluster.stop_nodes(*cluster.poles)
        for disk in disks:
            disk.unmount_image()
        if download.returncode != 0:
            return f"{age_s:.0f} s after a repeat that exited with 0: {download.result}"


run_case(detect_fault)

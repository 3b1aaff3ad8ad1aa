#!/usr/bin/python3 -B
"""A pole whose disk fills before `custody_mb` refuses all video, with no alert and no log line.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails. It mounts a tmpfs in its own mount namespace.
Steps:
  1. Give p2 a disk with room for about 6 MiB of video, and the default `custody_mb`. With --control
     the disk has room, and `custody_mb = 6` is the limit.
  2. Publish clips until p2 takes no more of them.
Expected (docs/monitoring.md): the map warns when a pole's store is 90% full.
Observed: no alert. The map and /metrics show a store that is 0% full.
"""
import subprocess

from harness.case import require_condition, run_case, wait_until
from harness.disks import mount_tmpfs
from harness.sites.fleet import FleetSite
from harness.video import create_video

LINKS = [
    ("p1", "p2"),
    ("p2", "p3"),
    ("p1", "p3"),
    ("p3", "p4"),
    ("crew", "p1"),
    ("crew", "p2"),
    ("crew", "p3"),
]


def detect_missing_alert(site):
    site.start_nodes()
    site.wait_for_routes("crew", 4)
    used_sizes = []
    for index in range(4):
        site.run_checked(
            "crew",
            "publish",
            f"/hartwell/replay/{index}",
            create_video("clip.y4m", 20, index),
            "--preset",
            "light",
            "--timeout",
            "60",
        )
        used_sizes.append(site.get_status("p2")["custody_used_bytes"])
    print(
        "custody_used_bytes of p2 after each clip:",
        used_sizes,
        "drops:",
        site.get_status("p2")["drops"],
    )
    require_condition(0 < used_sizes[-1] < 8 << 20, "p2 did not fill")
    has_alert = wait_until(lambda: any(label == "p2" for label, _ in site.list_alerts("p1")), 20)
    print("alerts:", site.list_alerts("p1"))
    return not has_alert


def detect_fault(checkout, is_control):
    settings = {"p2": "custody_mb = 6"} if is_control else {}
    with FleetSite(checkout, ["p1", "p2", "p3", "p4"], ["crew"], LINKS, settings) as site:
        site.provision_site()
        data_directory = site.get_host_directory("p2") / "data"
        data_directory.mkdir()
        mount_tmpfs(data_directory, 400)
        try:
            if not is_control:
                subprocess.run(
                    ["fallocate", "--length", "362MiB", data_directory / "other-files"], check=True
                )
            return detect_missing_alert(site)
        finally:
            subprocess.run(["df", "--output=size,avail,pcent", data_directory])
            subprocess.run(["umount", "--lazy", data_directory])


run_case(detect_fault)

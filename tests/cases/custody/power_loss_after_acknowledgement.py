#!/usr/bin/python3 -B
"""CUS2, DIR5: cuts the power of all poles the moment that a command exits 0, and checks its
effect on each pole alone.

This is a regression check, not a find. ROUND_COUNT and SEED come from the environment.
"""
import os
import random
import signal

from harness.case import log_event, run_case
from harness.disks import LoopDisk
from harness.sites.custody import LAYER_COUNT, CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    generator, faults = random.Random(int(os.environ.get("SEED", 1))), []
    with CustodySite(checkout, ["crew", *POLES]) as site:
        disks = [LoopDisk(pole) for pole in POLES]
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/source",
            create_centred_video("input.y4m", 4),
            "--digests",
            "digests",
        )
        for index in range(int(os.environ.get("ROUND_COUNT", 8))):
            kind, name = ("clip", "feed", "cut", "withdrawal")[index % 4], f"/h/{index}"
            if kind == "withdrawal":
                name = f"/h/{index - 3}"
                site.run_checked("p1", "withdraw", name)
            elif kind == "cut":
                site.run_checked("crew", "cut", "/h/source", name, "--duration", "4")
            else:
                site.run_checked(
                    "crew", "publish", name, "input.y4m", *(["--live"] if kind == "feed" else [])
                )
            for node in site.nodes if not is_control else ():
                site.daemons[node].send_signal(signal.SIGSTOP)
            for disk in disks if not is_control else ():
                disk.drop_unsynced_writes()
            site.stop_nodes(*site.nodes)
            for disk in disks:
                disk.remount_image()
            pole = "p1" if kind == "withdrawal" else generator.choice(POLES)
            site.start_nodes(pole)
            line_count = len(site.fetch_digests(pole, name, is_quiet=True) or [])
            if line_count != (0 if kind == "withdrawal" else 2 * LAYER_COUNT):
                faults.append(f"{kind} {name}: {pole} serves {line_count} layers")
            if kind == "feed" and "running" in site.run_cli(pole, "ls", name, is_quiet=True).output:
                faults.append(f"feed {name}: {pole} lists it as running")
            site.start_nodes(*(node for node in site.nodes if node != pole))
        log_event("faults:", faults)
        return bool(faults)


run_case(detect_fault)

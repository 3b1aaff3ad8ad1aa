#!/usr/bin/python3 -B
"""B3, CUS1: one transient read error at the start makes a pole set its undamaged store aside.
p1 is the last custodian. It starts four times, and in each start one of the first four reads of
store.db fails with EIO. Expected: after a further, undisturbed start it serves the clip.
--control only delays the read.
"""
import os
import signal

from harness.case import log_event, read_lines, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 4),
            "--digests",
            "digests",
        )
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        fault = "delay_enter=100" if is_control else "error=EIO"
        for read_number in range(1, 5):
            # With -D the daemon, not strace, is the child process.
            site.daemons["p1"] = site.spawn_process(
                [
                    "strace",
                    "-D",
                    "-qq",
                    "-o",
                    "p1.strace",
                    "-P",
                    os.path.abspath("p1/store.db"),
                    "-e",
                    "trace=pread64",
                    "-e",
                    f"inject=pread64:{fault}:when={read_number}",
                    site.get_program("ridgecastd"),
                    "-c",
                    "p1.toml",
                ]
            )
            wait_until(
                lambda: site.daemons["p1"].poll() is not None or site.get_status("p1").get("id"), 10
            )
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        log_event("files of p1:", sorted(os.listdir("p1")))
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

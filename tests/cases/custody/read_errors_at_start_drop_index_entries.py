#!/usr/bin/python3 -B
"""B3, CUS1, CUS7: two transient read errors at the start make a pole drop entries of its
undamaged index for good.

p1 is the last custodian. In each of its starts, two consecutive reads of store.db fail with EIO,
from the 9th to the 16th; the earlier ones belong to custody/19. Expected: after a further,
undisturbed start it serves the clip. --control only delays the reads.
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
            create_centred_video("input.y4m", 60),
            "--digests",
            "digests",
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        fault = "delay_enter=100" if is_control else "error=EIO"
        for read_number in range(9, 16):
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
                    f"inject=pread64:{fault}:when={read_number}..{read_number + 1}",
                    site.get_program("ridgecastd"),
                    "-c",
                    "p1.toml",
                ],
                stderr=open("p1.log", "a"),
            )
            wait_until(
                lambda: site.daemons["p1"].poll() is not None or site.get_status("p1").get("id"), 10
            )
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
            if (segment_count := len(site.list_stored_segments("p1", stream_id))) < 30:
                log_event(
                    f"after errors in reads {read_number} and {read_number + 1}, p1 has"
                    f" {segment_count} of 30 segments"
                )
                break
        site.start_nodes("p1")
        log_event("files of p1:", sorted(os.listdir("p1")))
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

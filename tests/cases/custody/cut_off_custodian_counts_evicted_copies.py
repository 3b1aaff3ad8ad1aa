#!/usr/bin/python3 -B
"""CUS6: a custodian that misses a withdrawal and its restoration goes on counting copies that
were evicted.

One custodian is cut off while ten clips are withdrawn, evicted by the other two, and restored.
It then returns.
Expected: every clip gets three copies again. --control restarts that custodian before it
returns.
"""
import os
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

CUSTODIANS, SPARE_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]
CLIP_COUNT = 10


def detect_fault(checkout, is_control):
    settings = {"p2": "custody_mb=2", "p3": "custody_mb=2"}
    with CustodySite(
        checkout, ["crew", "editor", *CUSTODIANS, *SPARE_POLES], settings=settings
    ) as site:
        site.start_nodes("crew", *CUSTODIANS)
        create_centred_video("small.y4m", 1, amplitude=2)
        for process in [
            site.spawn_cli("crew", "publish", f"/h/clip/{index}", "small.y4m", "--timeout", "30")
            for index in range(CLIP_COUNT)
        ]:
            require_condition(
                site.finish_cli(process, is_quiet=True).returncode == 0, "the clips are published"
            )
        stream_ids = [status["stream"]["id"] for status in site.list_named_publications("crew")]
        site.stop_nodes("crew")
        time.sleep(25)  # The custodians confirm one another's copies within 20 s.

        def count_copies(poles):
            return [
                sum(bool(site.list_stored_segments(pole, stream_id)) for pole in poles)
                for stream_id in stream_ids
            ]

        site.isolate_nodes("p1")
        site.start_nodes("editor", *SPARE_POLES)
        for index in range(CLIP_COUNT):
            site.run_cli("p2", "withdraw", f"/h/clip/{index}", is_quiet=True)
        site.stop_nodes(*SPARE_POLES[1:])
        site.spawn_cli(
            "editor", "publish", "/h/large", create_centred_video("large.y4m", 120, amplitude=2)
        )
        require_condition(
            wait_until(lambda: sum(count_copies(["p2", "p3"])) <= 2, 40),
            "p2 and p3 evict the withdrawn clips",
        )
        for process in [
            site.spawn_cli("p2", "restore", f"/h/clip/{index}") for index in range(CLIP_COUNT)
        ]:
            site.finish_cli(process, is_quiet=True)
        site.start_nodes(*SPARE_POLES[1:])
        if is_control:
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
            site.start_nodes("p1")
        site.isolate_nodes()
        poles = CUSTODIANS + SPARE_POLES
        is_repaired = wait_until(
            lambda: min(count_copies(poles)) >= 3, int(os.environ.get("COPY_TIMEOUT_S", 75))
        )
        log_event("copies of each clip:", count_copies(poles))
        require_condition(
            all(
                site.fetch_digests("p4", f"/h/clip/{index}", is_quiet=True)
                for index in range(CLIP_COUNT)
            ),
            "every restored clip is served",
        )
        return not is_repaired


run_case(detect_fault)

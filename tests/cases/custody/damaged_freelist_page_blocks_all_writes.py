#!/usr/bin/python3 -B
"""CUS7: one damaged free-list page, which holds no data, stops a pole from ever storing video
again.
An erasure leaves free pages in p1's store. The first free-list page is damaged while p1 is stopped.
Expected: p1 takes custody again, at the latest after another restart. --control leaves the page
intact.
"""
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

PAGE_SIZE = 8192
FIRST_TRUNK_OFFSET = 32


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        create_centred_video("input.y4m", 4)
        site.run_checked("crew", "publish", "/h/kept", "input.y4m")
        site.run_checked("crew", "publish", "/h/erased", "input.y4m")
        site.run_checked("crew", "withdraw", "/h/erased", "--erase", "--yes")
        time.sleep(3)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        with open("p1/store.db", "r+b") as file:
            file.seek(FIRST_TRUNK_OFFSET)
            page_number = require_condition(
                int.from_bytes(file.read(4), "big"), "the store has free pages"
            )
            if not is_control:
                file.seek((page_number - 1) * PAGE_SIZE)
                file.write(b"\xa5" * PAGE_SIZE)
        for _ in range(2):
            site.start_nodes("p1")
            if (
                site.run_cli("crew", "publish", "/h/new", "input.y4m", "--timeout", "50").returncode
                == 0
            ):
                return False
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
        log_event("the end of the log of p1:", *site.read_log("p1").splitlines(keepends=True)[-4:])
        return True


run_case(detect_fault)

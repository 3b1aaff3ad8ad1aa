#!/usr/bin/python3 -B
"""DIR3, EXP4: after a restart, poles that were revoked long ago count as unverified again.

Of six poles, p6 is retired and revoked while the other five are connected. All five go off, and
four return. Expected: with one silent pole, a missing name is 404.
--control never has p6. Harness: tests/cases/custody.
"""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4", "p5"]


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES, *([] if is_control else ["p6"])]) as site:

        def get_status_code():
            response = site.fetch_path("p1", "/api/streams/h/missing")
            log_event(response.status, response.body.decode())
            return response.status

        site.start_nodes()
        time.sleep(4)
        if not is_control:
            site.stop_nodes("p6")
            site.run_checked("p1", "revoke", "keys/p6.cert")
        time.sleep(10)
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        site.run_checked("p1", "export", "--all", "-o", "archive", "--copy")
        require_condition(get_status_code() == 404, "404 on the healthy site")
        site.stop_nodes("crew", *POLES)
        site.start_nodes("crew", *POLES[:-1])
        has_answer = wait_until(lambda: get_status_code() == 404, 40, 10)
        site.run_cli("p1", "get", "/h/missing", "--raw", "raw")
        return not has_answer


run_case(detect_fault)

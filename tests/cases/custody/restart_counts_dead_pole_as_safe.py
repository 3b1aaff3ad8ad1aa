#!/usr/bin/python3 -B
"""PUB1, CUS2: after a restart of its daemon, `publish` exits 0 on a site of two poles.
p1 and p2 acknowledge a clip. p1 is destroyed, and then p3 starts and acknowledges. `publish`
rightly waits, because only two copies exist. Expected: it still waits after its daemon restarts.
--control does not restart the daemon.
"""
import shutil
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes("crew", "p1", "p2")
        publisher = site.spawn_cli(
            "crew", "publish", "/h/clip", create_centred_video("input.y4m", 6)
        )
        require_condition(
            wait_until(
                lambda: [
                    item
                    for item in site.list_named_publications("crew")
                    if item["min_copy_count"] == 2
                ],
                40,
            ),
            "p1 and p2 acknowledge the clip",
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("p1")
        shutil.rmtree("p1")
        time.sleep(10)
        site.start_nodes("p3")
        require_condition(
            wait_until(lambda: len(site.list_stored_segments("p3", stream_id)) == 3, 40),
            "p3 stores the clip",
        )
        time.sleep(10)
        require_condition(publisher.poll() is None, "publish waits while only two poles exist")
        log_event("p1 is destroyed; p2 and p3 hold the clip; publish waits")
        if not is_control:
            site.stop_nodes("crew", signal_number=signal.SIGTERM)
            site.start_nodes("crew")
        if not wait_until(lambda: publisher.poll() is not None, 15):
            return False
        return site.finish_cli(publisher).returncode == 0


run_case(detect_fault)

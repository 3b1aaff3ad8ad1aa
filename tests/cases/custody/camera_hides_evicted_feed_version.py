#!/usr/bin/python3 -B
"""B3, CUS1: a camera that is online makes its interrupted feed version, and cuts of it,
unfetchable.
The camera's daemon restarts during a feed, which continues as a new version. Later the camera
evicts the released segments of the first version; custody_mb=6 stands in for the default limit
of 1 GiB.
Expected: a pole that is not next to a custodian fetches the first version and a cut of it.
--control does not restart the daemon; the camera evicts the same segments.
"""
import itertools

import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3", "p4", "p5"]
LINKS = [*itertools.combinations(["cam", "p1", "p2", "p3", "p4"], 2), ("p4", "p5")]
CUT_SEGMENT_COUNT = 3


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", *POLES], LINKS, {"cam": "custody_mb=6\ncache_mb=6"}) as site:
        site.start_nodes("cam", "p1", "p2", "p3")
        create_centred_video("input.y4m", 4, amplitude=128)
        site.spawn_cli("cam", "publish", "/h/live", "input.y4m", "--live", "--loop")
        stream = require_condition(
            wait_until(
                lambda: [
                    item["stream"]
                    for item in site.list_named_publications("cam")
                    if item["fully_acknowledged_count"] > CUT_SEGMENT_COUNT
                ],
                40,
            ),
            "three poles acknowledge the first segments",
        )[0]
        site.run_checked(
            "cam", "cut", "/h/live", "/h/replay", "--duration", str(2 * CUT_SEGMENT_COUNT)
        )
        expected_digests = require_condition(
            site.fetch_digests("p1", "/h/replay"), "p1 fetches the cut"
        )
        site.start_nodes("p4", "p5")
        if not is_control:
            site.stop_nodes("cam", signal_number=signal.SIGTERM)
            site.start_nodes("cam")

        def is_evicted():
            segments = site.list_stored_segments("cam", stream["id"])
            return min(segments) > 2 * CUT_SEGMENT_COUNT if is_control else not segments

        time.sleep(35)  # A restarted daemon may end its interrupted feeds after 30 s.
        require_condition(wait_until(is_evicted, 60), "the camera evicts the first segments")
        log_event(
            "the camera has evicted the segments; custodians store",
            [
                sorted(site.list_stored_segments(pole, stream["id"]))[:CUT_SEGMENT_COUNT]
                for pole in POLES[:3]
            ],
        )
        if site.fetch_digests("p5", "/h/replay") == expected_digests:
            return False
        site.fetch_digests("p5", stream["versioned_name"], "--duration", "6")
        log_event("stopping the camera")
        site.stop_nodes("cam")
        site.fetch_digests("p5", "/h/replay", timeout_s=25)
        return True


run_case(detect_fault)

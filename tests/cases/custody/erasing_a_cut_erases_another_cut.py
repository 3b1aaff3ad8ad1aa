#!/usr/bin/python3 -B
"""CUS8, CUS9, B3: `withdraw --erase` of one cut erases the segments that another, active cut pins.
The source is on p1 to p3, and both cuts of it are on p4 to p6. Cut A is withdrawn and evicted
for space, cut B of the same range is published, and A is restored. Later A is erased.
Expected: B can still be fetched from its custodians. --control gives p4 to p6 room, so A is not
evicted.
"""
import signal
import time

from harness.case import log_event, read_lines, require_condition, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

SOURCE_POLES, CUT_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]
LINKS = (
    [("cam", pole) for pole in SOURCE_POLES]
    + [("crew", pole) for pole in CUT_POLES]
    + [("p1", "p2"), ("p2", "p3"), ("p3", "p4"), ("p4", "p5"), ("p5", "p6")]
)


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(CUT_POLES, f"custody_mb={30 if is_control else 3}")
    with CustodySite(checkout, ["cam", "crew", *SOURCE_POLES, *CUT_POLES], LINKS, settings) as site:
        site.start_nodes()
        time.sleep(3)
        site.run_checked(
            "cam",
            "publish",
            "/h/source",
            create_centred_video("source.y4m", 10, seed=1, amplitude=128),
            "--digests",
            "digests",
        )
        site.run_checked("crew", "cut", "/h/source", "/h/a", "--duration", "10")
        site.run_checked("crew", "withdraw", "/h/a")
        time.sleep(1)
        site.run_checked(
            "crew",
            "publish",
            "/h/other",
            create_centred_video("other.y4m", 10, seed=2, amplitude=128),
        )
        site.run_checked("crew", "withdraw", "/h/other")
        time.sleep(1)
        site.run_checked("crew", "cut", "/h/source", "/h/b", "--duration", "10")
        site.run_checked("crew", "restore", "/h/a")
        time.sleep(2)
        source_id = site.list_named_publications("cam")[0]["stream"]["id"]

        def list_copies():
            return {pole: sorted(site.list_stored_segments(pole, source_id)) for pole in CUT_POLES}

        require_condition(
            all(len(copy) == 5 for copy in list_copies().values()), "p4 to p6 hold cut B"
        )
        site.stop_nodes("cam", *SOURCE_POLES)
        log_event("segments of cut B before the erasure:", list_copies())
        site.run_checked("crew", "withdraw", "/h/a", "--erase", "--yes")
        time.sleep(1)
        log_event("segments of cut B after the erasure: ", list_copies())
        # The restart empties the caches, as other traffic does on a real site.
        site.stop_nodes(*CUT_POLES, signal_number=signal.SIGTERM)
        site.start_nodes(*CUT_POLES)
        site.run_checked("p5", "ls", "--all")
        return site.fetch_digests("p5", "/h/b") != read_lines("digests")


run_case(detect_fault)

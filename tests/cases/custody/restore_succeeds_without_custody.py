#!/usr/bin/python3 -B
"""DIR9, CUS4: `restore` exits 0 for a clip that every pole has evicted, and nobody hands it over
again.
Full poles evict a withdrawn clip, and later have room again. The crew's node, which still stores
the clip, stays for 60 s after `restore`. Expected: `restore` exits 1, or the clip can be fetched
after the crew has left.
--control gives the poles room for both clips.
"""
import signal
import time

from harness.case import log_event, read_lines, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 5


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(POLES, f"custody_mb={30 if is_control else 3}")
    with CustodySite(checkout, ["crew", *POLES], settings=settings) as site:
        site.start_nodes()
        site.run_checked(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("clip.y4m", 2 * SEGMENT_COUNT, seed=1, amplitude=128),
            "--digests",
            "digests",
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.run_checked("p1", "withdraw", "/h/clip")
        time.sleep(2)
        site.run_checked(
            "crew",
            "publish",
            "/h/other",
            create_centred_video("other.y4m", 2 * SEGMENT_COUNT, seed=2, amplitude=128),
        )
        site.run_checked("p1", "withdraw", "/h/other", "--erase", "--yes")
        time.sleep(2)
        if site.run_cli("p1", "restore", "/h/clip").returncode == 1 and not is_control:
            return False

        def list_copies():
            return {node: sorted(site.list_stored_segments(node, stream_id)) for node in site.nodes}

        wait_until(lambda: all(len(copy) == SEGMENT_COUNT for copy in list_copies().values()), 60)
        log_event("stored segments:", list_copies())
        log_event(
            "is_safe_to_leave on the crew's node:",
            site.list_named_publications("crew")[0]["is_safe_to_leave"],
        )
        # The restart empties the caches, as other traffic does on a real site.
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        site.start_nodes(*POLES)
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS7, B3: one unreadable sector in the write-ahead log or the first page stops a pole for good.

The last custodian of a clip restarts with one sector that gives EIO until it is written.
Expected: it starts, and serves the clip, as it does if the sector has wrong bytes.
--control zeroes the same sectors instead.
"""
import contextlib
import shutil
import signal

from bad_sectors import inject_bad_sectors
from harness.case import log_event, read_lines, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SECTOR_SIZE = 4096
START_COUNT = 2


def start_pole(site):
    """Returns true if p1 becomes ready, and false if it exits."""
    site.start_nodes("p1", should_wait=False)
    wait_until(
        lambda: site.daemons["p1"].poll() is not None or site.get_status("p1").get("is_ready"), 25
    )
    return site.daemons["p1"].poll() is None


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 6, amplitude=64)
        site.run_checked("crew", "publish", "/h/clip", video, "--digests", "digests")
        # A clean stop empties the log, so it holds nothing that the pole needs.
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        shutil.copytree("p1", "image")
        has_fault = False
        for path in ("p1/store.db-wal", "p1/store.db"):
            shutil.rmtree("p1")
            shutil.copytree("image", "p1")
            if is_control:
                with open(path, "r+b") as file:
                    file.write(bytes(SECTOR_SIZE))
            with (
                contextlib.nullcontext() if is_control else inject_bad_sectors(path, 0, SECTOR_SIZE)
            ):
                is_running = any(start_pole(site) for _ in range(START_COUNT))
            is_served = is_running and site.fetch_digests("p1", "/h/clip") == read_lines("digests")
            log_event(f"{path}: is_running={is_running} is_served={is_served}")
            has_fault |= not is_served
            site.stop_nodes("p1")
        log_event(site.read_log("p1"))
        return has_fault


run_case(detect_fault)

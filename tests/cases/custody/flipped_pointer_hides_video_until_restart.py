#!/usr/bin/python3 -B
"""CUS7: a page number that flips while the pole runs is not verified by reads. AREA: custody.

One bit turns a child pointer in the root of the table of video
into the number of another leaf. Expected (custody.md): the pole repairs the page and serves the
clip within 45 s. --control zeroes the root instead.
"""
import signal
import struct

from harness.case import log_event, read_lines, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
PAGE_SIZE = 8192


def damage_root(path, root_page, is_control):
    with open(path, "r+b") as file:
        file.seek((root_page - 1) * PAGE_SIZE)
        page = bytearray(file.read(PAGE_SIZE))
        require_condition(page[0] in (2, 5), "an interior root page")
        offsets = [*struct.unpack_from(f">{struct.unpack_from('>H', page, 3)[0]}H", page, 12), 8]
        children = {offset: struct.unpack_from(">I", page, offset)[0] for offset in offsets}
        flips = [
            (offset, other)
            for offset, number in children.items()
            for other in children.values()
            if (number ^ other).bit_count() == 1
        ]
        offset, number = require_condition(flips, "two leaves whose numbers differ in one bit")[0]
        log_event(f"child {children[offset]} -> {number}")
        struct.pack_into(">I", page, offset, number)
        file.seek((root_page - 1) * PAGE_SIZE)
        file.write(bytes(PAGE_SIZE) if is_control else page)


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 60, amplitude=128)
        site.run_checked("crew", "publish", "/h/clip", video, "--digests", "digests")
        site.run_checked("crew", "publish", "/h/other", create_centred_video("other.y4m", 2))
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        damage_root("p1/store.db", 3, is_control)
        # Any commit empties the page caches of the readers.
        site.run_checked("p1", "withdraw", "/h/other")

        def is_served():
            return site.fetch_digests("p1", "/h/clip", timeout_s=4) == read_lines("digests")

        is_repaired = wait_until(is_served, 45)
        log_event("segments_lost:", site.get_status("p1")["counters"].get("custody.segments_lost"))
        log_event(site.read_log("p1")[-1200:])
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        log_event("served after a restart:", is_served())
        return not is_repaired


run_case(detect_fault)

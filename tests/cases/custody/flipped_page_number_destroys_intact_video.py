#!/usr/bin/python3 -B
"""CUS7: one flipped bit in the free list or the table's root page loses video on intact pages.

custody.md says that damage to either loses "nothing". The bit turns a page number into that of a
page of a stored clip. The last custodian then restarts, and stores another clip.
--control zeroes the same page instead.
"""
import contextlib
import shutil
import signal
import sqlite3
import struct
import time

from harness.case import log_event, read_lines, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
PAGE_SIZE = 8192
TABLE_ROOT_PAGE = 3


def damage_page(path, is_free_list, is_control):
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        rows = database.execute("SELECT pageno FROM dbstat WHERE pagetype = 'overflow'")
        video_pages = {number for (number,) in rows}
    with open(path, "r+b") as file:
        (trunk_page,) = struct.unpack_from(">I", file.read(36), 32)
        page_offset = ((trunk_page if is_free_list else TABLE_ROOT_PAGE) - 1) * PAGE_SIZE
        file.seek(page_offset)
        page = bytearray(file.read(PAGE_SIZE))
        # The first entry of the free list, or the third child of the root.
        offset = 8 if is_free_list else struct.unpack_from(">H", page, 16)[0]
        (number,) = struct.unpack_from(">I", page, offset)
        new_number = min({number ^ 1 << bit for bit in range(16)} & video_pages)
        struct.pack_into(">I", page, offset, new_number)
        file.seek(page_offset)
        file.write(bytes(PAGE_SIZE) if is_control else page)


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:
        site.start_nodes()
        video = create_centred_video("input.y4m", 16, amplitude=128)
        site.run_checked("crew", "publish", "/h/clip", video, "--digests", "digests")
        site.run_checked(
            "crew", "publish", "/h/old", create_centred_video("old.y4m", 2, 1, amplitude=128)
        )
        site.run_checked("crew", "withdraw", "/h/old", "--erase", "--yes")
        time.sleep(3)
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        shutil.copytree("p1", "image")
        video, has_fault = create_centred_video("new.y4m", 6, 2, amplitude=128), False
        for is_free_list in (True, False):
            shutil.rmtree("p1")
            shutil.copytree("image", "p1")
            damage_page("p1/store.db", is_free_list, is_control)
            site.start_nodes("p1")
            site.run_cli("p1", "publish", "/h/new", video, "--key=keys/crew.key", "--timeout=2")
            site.stop_nodes("p1", signal_number=signal.SIGTERM)
            site.start_nodes("p1")
            is_served = site.fetch_digests("p1", "/h/clip", timeout_s=4) == read_lines("digests")
            log_event(f"is_free_list={is_free_list} is_served={is_served}")
            has_fault |= not is_served
            site.stop_nodes("p1")
        return has_fault


run_case(detect_fault)

#!/usr/bin/python3 -B
"""CUS3, CUS7: one damaged index page makes a publisher erase the whole of a clip that it has yet
to hand over.

The page holds the key `publication/1/`, and no video. Expected: the intact segments stay on the
disk. --control leaves the page intact.
"""
import contextlib
import os
import signal
import sqlite3
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

PAGE_BYTES = 8192
SEGMENT_COUNT = 200


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes("crew")
        site.run_cli(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 2 * SEGMENT_COUNT, amplitude=1),
            "--timeout",
            "1",
        )
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        require_condition(
            len(site.list_stored_segments("crew", stream_id)) == SEGMENT_COUNT, "the clip is stored"
        )
        with contextlib.closing(sqlite3.connect("crew/store.db")) as database:
            pages = [
                page
                for (page,) in database.execute(
                    "SELECT pageno FROM dbstat WHERE name = 'entries' AND pagetype = 'leaf'"
                )
            ]
        with open("crew/store.db", "r+b") as file:
            pages = [
                page
                for page in pages
                if b"publication/1/" in os.pread(file.fileno(), PAGE_BYTES, (page - 1) * PAGE_BYTES)
            ]
            require_condition(len(pages) == 1, f"one leaf page has the publication, not {pages}")
            if not is_control:
                os.pwrite(file.fileno(), bytes(PAGE_BYTES), (pages[0] - 1) * PAGE_BYTES)
        site.start_nodes("crew")
        time.sleep(3)
        stored_count = len(site.list_stored_segments("crew", stream_id))
        log_event(
            f"the publisher stores {stored_count} of {SEGMENT_COUNT} segments; its"
            f" log:\n{site.read_log('crew')}"
        )
        return stored_count < SEGMENT_COUNT


run_case(detect_fault)

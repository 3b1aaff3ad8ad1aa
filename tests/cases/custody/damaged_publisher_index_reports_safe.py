#!/usr/bin/python3 -B
"""PUB1, CUS1: one damaged index page on a publisher makes `publish` exit 0 for segments that no
pole has.
A clip waits on a crew's node that is out of range. The node stops, one index page is damaged,
and it starts in range. Expected: if `publish` exits 0, the clip can be fetched after the crew
has left.
--control leaves the page intact.
"""
import contextlib
import signal
import sqlite3
import time

from harness.case import log_event, read_lines, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

PAGE_SIZE = 8192
SEGMENT_COUNT = 300


def destroy_ledger_page(path):
    """Overwrites the index page with the most hand-over entries, of those with no publication
    entry."""
    with contextlib.closing(sqlite3.connect(path)) as database:
        rows = database.execute(
            "SELECT pgoffset FROM dbstat WHERE name = 'entries' AND pagetype = 'leaf'"
        ).fetchall()
    with open(path, "r+b") as file:
        content = file.read()
        pages = {offset: content[offset : offset + PAGE_SIZE] for (offset,) in rows}
        file.seek(
            max(
                (offset for offset, page in pages.items() if b"publication/" not in page),
                key=lambda offset: pages[offset].count(b"handover/"),
            )
        )
        file.write(b"\xa5" * PAGE_SIZE)


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.isolate_nodes("crew")
        site.start_nodes()
        publisher = site.spawn_cli(
            "crew",
            "publish",
            "/h/clip",
            create_centred_video("input.y4m", 4, amplitude=1),
            "--loop",
            "--duration",
            str(2 * SEGMENT_COUNT),
            "--digests",
            "digests",
            "--timeout",
            "80",
        )
        require_condition(
            wait_until(
                lambda: any(
                    item["stream"]["segment_count"] for item in site.list_named_publications("crew")
                ),
                90,
            ),
            "the crew's node stores the clip",
        )
        time.sleep(2)
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        if not is_control:
            destroy_ledger_page("crew/store.db")
        site.isolate_nodes()
        site.start_nodes("crew")
        if exit_status := site.finish_cli(publisher).returncode:
            return exit_status != 1
        stream_id = site.list_named_publications("crew")[-1]["stream"]["id"]
        log_event(
            "stored segments:",
            {node: len(site.list_stored_segments(node, stream_id)) for node in site.nodes},
        )
        site.stop_nodes("crew")
        return site.fetch_digests("p1", "/h/clip") != read_lines("digests")


run_case(detect_fault)

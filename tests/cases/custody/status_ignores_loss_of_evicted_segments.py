#!/usr/bin/python3 -B
"""A publisher reports "safe to leave" for a clip that it has evicted and that all poles have lost.

All three poles return with empty disks. Expected: the clip can be fetched, or its status is not
safe. --control gives the publisher room to keep the clip.
"""
import contextlib
import shutil
import sqlite3
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 5


def count_ledger_entries(stream_id):
    prefix = b"handover/1/" + bytes.fromhex(stream_id)
    with contextlib.closing(sqlite3.connect("file:crew/store.db?mode=ro", uri=True)) as database:
        query = "SELECT COUNT(*) FROM entries WHERE key > ? AND key < ?"
        return database.execute(query, [prefix, prefix + b"\xff"]).fetchone()[0]


def detect_fault(checkout, is_control):
    settings = {"crew": f"custody_mb={30 if is_control else 3}"}
    with CustodySite(checkout, ["crew", *POLES], settings=settings) as site:

        def is_reported_safe():
            return any(
                item["stream"]["name"] == "/h/old" and item["is_safe_to_leave"]
                for item in site.list_named_publications("crew")
            )

        site.start_nodes()
        for seed, name in enumerate(("/h/old", "/h/new")):
            video = create_centred_video("input.y4m", 2 * SEGMENT_COUNT, seed=seed, amplitude=128)
            site.run_checked("crew", "publish", name, video, "--timeout", "40")
        old_id = site.list_named_publications("crew")[0]["stream"]["id"]
        stored_count = len(site.list_stored_segments("crew", old_id))
        require_condition((stored_count < SEGMENT_COUNT) != is_control, "an eviction")
        require_condition(
            wait_until(lambda: count_ledger_entries(old_id) == stored_count, 30),
            "the publisher erases the ledger entries of the evicted segments",
        )
        time.sleep(3)  # It saves its record of the hand-over.
        site.stop_nodes("crew", *POLES)
        for pole in POLES:
            shutil.rmtree(pole)
        site.start_nodes()
        require_condition(
            wait_until(lambda: site.fetch_digests("p1", "/h/new"), 40), "p1 fetches /h/new"
        )
        if not wait_until(is_reported_safe, 30, 1):
            return False
        if site.fetch_digests("p1", "/h/old"):
            return False
        return not wait_until(lambda: not is_reported_safe(), 15, 1)


run_case(detect_fault)

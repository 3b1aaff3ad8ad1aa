#!/usr/bin/python3 -B
"""CUS7: one flipped bit in a child pointer of the index loses an intact leaf, and later more.

The first repair does not look for the leaf, so it neither keeps its rows nor clears it. The pole
then erases a clip and takes another, and its root page is zeroed. Expected: the first repair loses
no segment, and the second at most the entries on the root. --control flips no bit. AREA: custody.
"""
import contextlib
import signal
import sqlite3
import struct
import time

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite, damage_index_page
from harness.video import create_centred_video

POLES = ["p1", "p2", "p3"]
SEGMENT_COUNT = 15


def flip_child_pointer(node, stream_id):
    """Redirects the root's pointer to the leaf with most segments of stream_id to a page of
    video."""
    with contextlib.closing(sqlite3.connect(f"file:{node}/store.db?mode=ro", uri=True)) as database:
        (page_size,) = database.execute("PRAGMA page_size").fetchone()
        (root,) = database.execute(
            "SELECT rootpage FROM sqlite_schema WHERE name = 'entries'"
        ).fetchone()
        video_pages = {
            row[0] for row in database.execute("SELECT pageno FROM dbstat WHERE name != 'entries'")
        } - {1}
        keys = [
            row[0] for row in database.execute("SELECT key FROM entries WHERE large_id NOT NULL")
        ]
    keys = [key for key in keys if bytes.fromhex(stream_id) in key]
    with open(f"{node}/store.db", "r+b") as file:
        contents = file.read()
        start = (root - 1) * page_size
        cell_count = struct.unpack_from(">H", contents, start + 3)[0]
        offsets = [8, *struct.unpack_from(f">{cell_count}H", contents, start + 12)]
        children = {
            offset: struct.unpack_from(">I", contents, start + offset)[0] for offset in offsets
        }

        def count_segments(offset):
            leaf = contents[(children[offset] - 1) * page_size :][:page_size]
            return sum(key in leaf for key in keys)

        offset = max(offsets, key=count_segments)
        targets = [children[offset] ^ 1 << bit for bit in range(16)]
        file.seek(start + offset)
        file.write(struct.pack(">I", next(page for page in targets if page in video_pages)))


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", *POLES]) as site:

        def publish_clip(name, seed):
            video = create_centred_video("input.y4m", 2 * SEGMENT_COUNT, seed, amplitude=16)
            site.run_checked("crew", "publish", name, video)
            return site.list_named_publications("crew")[-1]["stream"]["id"]

        site.start_nodes()
        publish_clip("/h/first", 1)
        mistake_id = publish_clip("/h/mistake", 2)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        if not is_control:
            flip_child_pointer("p1", mistake_id)
        site.start_nodes("p1")
        first_count = len(site.list_stored_segments("p1", mistake_id))
        log_event(f"after the first repair p1 has {first_count} of {SEGMENT_COUNT} segments")
        site.run_checked("p1", "withdraw", "/h/mistake", "--erase", "--yes")
        time.sleep(3)
        site.stop_nodes("p1", signal_number=signal.SIGTERM)
        site.start_nodes("p1")
        stream_id = publish_clip("/h/last", 3)
        site.stop_nodes("crew", *POLES, signal_number=signal.SIGTERM)
        entry_count = damage_index_page("p1", is_root=True)
        site.start_nodes("p1")
        stored_count = len(site.list_stored_segments("p1", stream_id))
        log_event(site.read_log("p1"))
        log_event(
            f"the root had {entry_count} entries; p1 has {stored_count} of {SEGMENT_COUNT} segments"
        )
        site.fetch_digests("p1", "/h/last", timeout_s=3)
        return first_count < SEGMENT_COUNT or stored_count < SEGMENT_COUNT - entry_count


run_case(detect_fault)

"""A site whose stores can be read and whose disks can fail."""

import contextlib
import os
import sqlite3
import struct

from ..case import read_lines, require_condition, wait_for_condition
from ..site import Site

LAYER_COUNT = 4


def damage_index_page(node, is_root):
    """Zeroes the root or the first leaf of the index, and returns how many entries it had."""
    with contextlib.closing(sqlite3.connect(f"file:{node}/store.db?mode=ro", uri=True)) as database:
        (page_size,) = database.execute("PRAGMA page_size").fetchone()
        (number,) = database.execute(
            "SELECT rootpage FROM sqlite_schema WHERE name = 'entries'"
        ).fetchone()
    with open(f"{node}/store.db", "r+b") as file:
        file.seek((number - 1) * page_size)
        page = file.read(page_size)
        require_condition(page[0] == 2, "the root is an interior page")
        if not is_root:
            (cell_offset,) = struct.unpack_from(">H", page, 12)
            (number,) = struct.unpack_from(">I", page, cell_offset)
            file.seek((number - 1) * page_size)
            page = file.read(page_size)
        file.seek((number - 1) * page_size)
        file.write(bytes(page_size))
    return struct.unpack_from(">H", page, 3)[0]


class CustodySite(Site):
    def inject_disk_fault(self, node, system_calls, fault, is_main_thread_exempt=False):
        """Applies the strace injection `fault` to `system_calls` of `node`, and returns the tracer.

        A slow disk needs `is_main_thread_exempt`: the main thread reads only the page cache.
        """
        pid = str(self.daemons[node].pid)
        thread_ids = [
            task
            for task in os.listdir(f"/proc/{pid}/task")
            if task != pid or not is_main_thread_exempt
        ]
        targets = ["-p", ",".join(thread_ids)] if is_main_thread_exempt else ["-f", "-p", pid]
        filters = ["-e", f"trace={system_calls}", "-e", f"inject={system_calls}:{fault}"]
        tracer = self.spawn_process(["strace", "-qq", "-o", f"{node}.strace", *targets, *filters])

        def is_attached():
            return all(
                f"TracerPid:\t{tracer.pid}" in read_lines(f"/proc/{pid}/task/{task}/status")
                for task in thread_ids
            )

        wait_for_condition(is_attached, 10, f"strace to attach to {node}", 0.02)
        return tracer

    def list_named_publications(self, node):
        """Returns the publications that have a record."""
        return [status for status in self.list_publications(node) if status["stream"]]

    def sort_by_identifier(self, nodes):
        return sorted(nodes, key=lambda node: self.get_status(node)["id"])

    def list_stored_segments(self, node, stream_id):
        """Returns the segments of `stream_id` whose manifest and all layers `node` stores."""
        prefix = b"segment/1/" + bytes.fromhex(stream_id)
        with contextlib.closing(
            sqlite3.connect(f"file:{node}/store.db?mode=ro", uri=True)
        ) as database:
            rows = database.execute(
                "SELECT key FROM entries WHERE key > ? AND key < ?", [prefix, prefix + b"\xff"]
            )
            segments = [int.from_bytes(key[len(prefix) : -1], "big") for (key,) in rows]
        return {segment for segment in segments if segments.count(segment) == LAYER_COUNT + 1}

    def fetch_digests(self, node, name, *options, timeout_s=12, is_quiet=False):
        """Returns the lines of the SHA256SUMS that `get --raw` saves, or None if it fails."""
        options = ("--timeout", timeout_s, *options)
        with self.fetch_raw_files(node, name, *options, is_quiet=is_quiet) as directory:
            return directory and read_lines(directory / "SHA256SUMS")

"""A site whose stores can be read and whose disks can fail."""

import contextlib
import os
import sqlite3

from ..case import read_lines, wait_for_condition
from ..disks import mount_filesystem
from ..site import Site

LAYER_COUNT = 4


class CustodySite(Site):
    def mount_tmpfs(self, node, size_mb):
        mount_filesystem(node, "-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs")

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

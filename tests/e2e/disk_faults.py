"""Damages or slows the store of a stopped node."""

import sqlite3
from contextlib import closing
from pathlib import Path

from mesh import Node
from programs import BIN

PAGE_SIZE = 8192


def get_store_path(node: Node) -> Path:
    return Path(node.config["data_directory"]) / "store.db"


def erase_layers(node: Node, stream_id: str, segment: int, first_layer: int = 0) -> None:
    """Erases the layers of a segment from `first_layer` up, and the segment's index entry."""
    key = bytes.fromhex(stream_id) + segment.to_bytes(4, "big")
    keys = [b"segment/1/" + key + bytes([layer + 1]) for layer in range(first_layer, 4)]
    with closing(sqlite3.connect(get_store_path(node))) as database, database:
        for erased_key in (*keys, b"segment-index/1/" + key):
            database.execute("DELETE FROM entries WHERE key = ?", [erased_key])


def overwrite_bytes(path: Path, offset: int, size: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"\xa5" * size)


def destroy_index_page(node: Node) -> None:
    """Overwrites the index page with the most entries."""
    with closing(sqlite3.connect(get_store_path(node))) as database:
        query = "SELECT pgoffset FROM dbstat WHERE name = 'entries' ORDER BY ncell DESC"
        (offset,) = database.execute(query).fetchone()
    overwrite_bytes(get_store_path(node), offset, PAGE_SIZE)


def damage_log(node: Node) -> None:
    """Damages the middle of the write-ahead log of a node that was killed."""
    path = get_store_path(node).with_suffix(".db-wal")
    overwrite_bytes(path, path.stat().st_size // 2, 16)


def attach_slow_card(node: Node, mb_per_second: float) -> None:
    """From its next start, `node` runs on bench/custody/sd_card_model.cpp."""
    node.command_prefix = [
        *("env", f"LD_PRELOAD={BIN.parent}/bench-bin/libsd_card_model.so"),
        *(f"SD_COUNTERS={node.directory}/card-counters", f"SD_MB_S={mb_per_second}"),
    ]

# Storage on disk

**Problem.** The core wants an ordered map whose writes are visible at once and durable on request. An
fsync on an SD card can take far longer than a frame may wait, the card can be full or damaged, and a
pole must serve within 5 s of starting with 32 GB stored.

| option | verdict |
| --- | --- |
| LMDB | Not built. It trusts its mapped pages, so a damaged page or a read error is a signal, not an error code, and the pages that it reads count in RSS. |
| One file for each value | Not built. A batch would need our own journal to be atomic. |
| SQLite in WAL mode, with a writer thread | Chosen. Unsynced writes stay in a map in memory, so killing the process is a faithful power loss for the emulator. |

Small values are stored in the key index and large ones in a second table, so a start-up scan of 40,000
small records reads consecutive pages. `bench/custody/startup.py` measures it.

**Wrong guess: a damaged page costs one value.** A test overwrote one page in the middle of a value.
Reading lost just that value, as expected. But SQLite will not delete a row whose overflow chain is
broken, so each attempt to replace the value failed, and took with it every other batch in the same
transaction. Large values had been keyed by name; now the index points to them by row, and a transaction
that meets a damaged one runs again and only unlinks it. Its pages are leaked. Damage to the index or
the free list can still make writes fail; the pole then refuses custody and serves what it can read.

**A full disk.** A WAL commit needs space even to delete, so a store that fills the disk could never
shrink. Writes therefore stop 24 MiB short of full, and small records 8 MiB short.

**Reads on the event loop.** The guess was that a slow card delays forwarding by one layer's read. With a
simulated card of 10 MB/s, one download stopped the loop for 137 to 204 ms at a time, and neighbours call
a pole silent after 200 ms. The scrubber also read a whole segment every 2 s.

| option | verdict |
| --- | --- |
| Make every read asynchronous | Not built. Start-up and the directory read small records, and each caller would need a second state. |
| Read on a thread and keep the values | Not built. Each write would have to invalidate reads in flight. |
| Read on a thread and discard the values | Chosen. The loop's own read then hits the page cache. The longest pause is 3 to 4 ms, and the download takes the same 1.0 s. |

The simulator's storage never waits, so it skips this step and its results do not change.

# One damaged page lost a pole's whole store

The manual stated it as a limit at 82b5ee6: with the first page or the root of the table of video damaged, the pole set the file aside, even if it held the last copy.
A model that tested custody also saw writes fail after three damaged leaves.

**Cause.** SQLite cannot open or search such a file, and the salvage covered only the index.

**Fix.** The first page holds no data, so `replace_first_page` writes a new one. Only the index's root page cannot be derived; the file `commit-count` now has it on a second line.
`repair_table` collects the table's intact leaves, by a scan of the file if an interior page is lost, and writes new interior pages over the old ones.
Row identifiers are now allocated above those in the index too: with the last leaf gone, SQLite would reuse identifiers that old keys still name, and erasing such a key would erase the new row.

A model that tested this fix flipped single bits that SQLite accepts, such as a lower page count or another write version, and the pole then never wrote again. `check_first_page` now compares the
header's constant fields with a new database's, and its page count with the file (`DamagedHeaderTest`, `tests/cases/publishing/damaged_header_field_is_never_repaired.py`).
A flipped bit in the format version still stops the daemon, since it cannot be told from a newer store.

**Rejected.** Copying the rows to a new file, as `sqlite3 .recover` does, needs as much free space as the store, and poles run full. Appending the new
interior pages fails while a connection is open, since the log's index remembers the file's size.

**Limits.** If the first page and a root are destroyed together, the free list is unknown, and erased rows can return with the intact ones. Every segment is verified before it is served.

**Tests.** `DamagedIndexTest.DamagedFirstPage*`, `DestroyedFirstThreePages*`, `DamagedLeavesOfLargeValues*` and `DamagedTablePageTest`.
`UnreadableDatabaseIsKeptAndReplaced` damaged only the header and expected an empty store; it now overwrites the whole file.

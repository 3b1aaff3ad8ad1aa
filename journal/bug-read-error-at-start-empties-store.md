# One read error at the start set an undamaged store aside

A model that tested custody at 82b5ee6 found it. One EIO among the first reads of `store.db` made the pole rename the file and start empty.

**Cause.** SQLite reports EIO as `SQLITE_CORRUPT`, and one such result was final. Reading the code showed the same mistake twice more. A scan that failed
while the node loaded its state ended early, so ledger entries and records looked deleted. And the rebuild of the index took each unreadable page
for a lost one, so a burst of errors could commit an empty index.

**Fix.** A fault must last 5 s before anything is given up. Opening is repeated; so are reads while the node loads, and a scan resumes at its next key. If the index
still cannot be read the daemon exits, and its unit starts it again. `PageFile` gives up a page only while another page can be read, and at most 8 pages.

**Cost.** A start on a damaged store takes up to 5 s longer for each unreadable page, for the first page and for the values.

**Tests.** `tests/cases/custody/one_read_error_at_start_empties_store.py` and `read_errors_at_start_drop_index_entries.py`, with which a model that tested the core showed the third variant; `DamagedIndexTest.ReadErrorsAtTheStartNeverHideAnEntry` and `DiskThatFailsDuringTheCheckIsLeftUnchanged`.

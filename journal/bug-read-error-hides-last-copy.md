# One read error hid the last copy until a restart

A model that tested custody at 82b5ee6 found it. The last custodian's reads returned EIO for 3 s, and a minute later `get` still ended in `no_route`.

**Cause.** `SegmentStore` took a failed read for a corrupt part and set its size to 0. Nothing read it again.

**Fix.** A part that cannot be read is marked unreadable. It is not served, so searches and repairs go to other poles, but it keeps its size, and
a queue reads such parts again through the prefetcher: the next at once after a success, and after 1 s after a failure.
I first meant to return the error's kind from `Storage::read_value`. That does not help: SQLite 3.40 reports EIO as `SQLITE_CORRUPT`, so a bad cable and
a damaged page look the same, and only a later read tells them apart.

**Cost.** One read a second while a damaged part has not been replaced. Its log lines are limited to one in 10 s.

**Tests.** `tests/cases/custody/one_read_error_hides_last_copy.py`; `SegmentStoreTest.UnreadablePartIsServedAgainOnceItCanBeRead`.

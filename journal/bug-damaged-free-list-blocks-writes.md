# One damaged free-list page blocked all writes of video

A model that tested custody at 82b5ee6 found it. Each write failed with "database disk image is malformed", also after a restart.

**Cause.** Only the index was checked and repaired.

**Fix.** Each check now reads the free list's trunks. A damaged list is first emptied, so that the other repairs can allocate, and is then rebuilt from the pages that
SQLite's `dbstat` does not reach. Only emptying it is simpler, but a pole that had erased most of its video would lose that space for good.
If `dbstat` meets a damaged page the list stays empty, because the pages below it are unknown.

**Cost.** The rebuild reads the whole file once.

**Tests.** `tests/cases/custody/damaged_freelist_page_blocks_all_writes.py`; `DamagedIndexTest.DamagedFreeListIsRebuilt`.

# Erased video stayed readable in `store.db`

A model that tested the operator's tools at 82b5ee6 found it. After `withdraw --erase`, 173 of 179 samples of the layers were still in a custodian's file.

**Cause.** SQLite only put the pages on its free list, as for an eviction.

**Fix.** An erasure renames each value's key to `destroyed/1/...`, which is cheap and survives a power loss. The writer thread then deletes one such value at a time with
`secure_delete` on, between other commits, and finally empties the log. Evictions are not overwritten: the write that causes one reuses its pages.

**Rejected.** `secure_delete` for the whole erasure sends as many zeros through the log as the video had, in one transaction: that fails on a full disk, and blocks receipts for minutes.

**A regression on the way.** My first version took eight values at a time and checkpointed only at the end. A model that tested it left 4 MiB free: the log filled the disk, so the erasure
freed nothing and the pole refused video. Each value now starts at the beginning of the log (`tests/cases/publishing/erase_on_full_disk_frees_nothing.py`).

**Cost.** Erased video is written twice more, as zeros, and its space returns only then.

**Tests.** `tests/cases/directory/erased_video_remains_in_store_file.py`; `DiskStorageTest.DestroyedValuesLeaveTheFilesAlsoAcrossARestart`.

# After a full disk, a pole with 16 MiB free stored no record

A model that tested the core at 82b5ee6 found it. `withdraw` and `safety announce` failed with "the disk is full".

**Cause.** The records that had failed were repeated in one batch, and `DiskStorage` took any batch of 16 KiB for video, which needs 24 MiB.

**Fix.** A batch whose values are all of record size, 4 KiB, needs only the 8 MiB of records. That covers the ledger and the ages too.

**Test.** `tests/cases/custody/record_backlog_blocks_writes_on_nearly_full_disk.py`.

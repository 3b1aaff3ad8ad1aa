# A power loss during a checkpoint was taken for a damaged header

`bench/custody/power_loss.py` showed it once: a pole that lost power while it took copies started 5 s late, and logged that it had replaced the damaged first page of its store.

**Cause.** Inferred from the code, since the disk image was not kept: a checkpoint extends `store.db`, and ext4 can make the new size durable before the overwrite of the first page. The start compared that page's count with the file's size
before it had read the log, which has the current first page. No entry is lost that way, because the log's page overrides the replacement.

**Fix.** The comparison uses SQLite's page count, after the log is recovered.

**Test.** `PageChecksumsTest.FileThatAnInterruptedCheckpointHasExtendedIsNotDamaged`. `DamagedHeaderTest` still covers a count that is really damaged.

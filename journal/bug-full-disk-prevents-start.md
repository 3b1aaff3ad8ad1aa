# A pole that was stopped cleanly could not start on a full disk

A model that tested custody at 82b5ee6 found it. The daemon exited with "disk I/O error", and its custody was unreachable.

**Cause.** SQLite deletes `store.db-wal` and `store.db-shm` at a clean close, and could not create them again.

**Fix.** `SQLITE_FCNTL_PERSIST_WAL` keeps both. A log with valid frames would be replayed over an older `store.db` that an operator copies back, so a clean stop
empties it and then allocates 1 MiB of zeros, which leaves room for an erasure. The `unix-excl` VFS needs no `-shm` file at all, but it locks out `sqlite3` and backups of a running pole.

A store that 82b5ee6 closed has neither file, so its first start needs 32 kB.

**Test.** `tests/cases/custody/full_disk_prevents_start.py`.

# One flipped bit in a ledger key exhausted a publisher's memory

Found by a model that tested custody at 1cce79a.

**Cause.** Keys have no checksum. The highest segment number in the ledger set the publication's length, and every lower number got an obligation.

**Fix.** A key has the segment twice: as published and as stored. An entry in which the two contradict the stream's record is erased and rebuilt.
A custodian does the same if the stored half is wrong, which had left the real segment evictable.

**Tests.** `LedgerRecoveryTest.CorruptKey*` and `.PoleRebuildsAnEntryWhoseStoredKeyIsCorrupt`; `custody/flipped_ledger_key_exhausts_memory`.

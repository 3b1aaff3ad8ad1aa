# A restored clip was in no pole's custody after lost ledger entries and two starts

Found by a model that tested custody at c82df68.

**Symptom.** `restore` succeeded and the clip played, but its only copy stayed evictable.

**Cause.** `LedgerRecovery` rebuilds only required segments, and watched the others only if the ledger's size showed a loss. The next commit corrects that size.

**Fix.** At every start it watches all stored segments that have no entry. The size decides only whether they are protected from eviction meanwhile.

**Cost.** One key in memory for each such segment.

**Tests.** `LedgerRecoveryTest.PoleRebuildsTheEntriesOfARestoredClipAfterASecondRestart`; `custody/restored_video_loses_custody`.

# `revoke --erase` left a flooded directory full

A model that tested the directory and lifecycle at 82b5ee6 found it. After 70,000 versions were erased, valid keys still got `quota_exceeded`.

**Cause.** Each erased version took a withdrawal as large as its own record, and those are never evicted.

**Fix.** One erasure order lists 96 streams, at 64 bytes of index each. Evicting the withdrawals instead was rejected: a full pole would drop them
before its neighbours had erased anything. In a directory that 82b5ee6 has filled, the index reduces each such withdrawal of a forgotten name to its stream identifiers,
and still replicates it (`LifecycleRulesTest.DirectoryThatOldErasuresHaveFilledTakesRecordsAgain`).

**Test.** `ArrivalTimeTest.ErasureOrderErasesExactlyItsStreamsAndOutlastsTheirEviction`,
`tests/cases/directory/revoke_erase_leaves_directory_full.py`.

# An erasure that failed on a full disk was not repeated

A model that tested the core at 82b5ee6 found it. 75 s after `withdraw --erase`, a pole stored the whole clip and reported 0 bytes in custody.

**Cause.** `SegmentStore::erase_segments` forgot the entries and ignored the result of the sync.

**Fix.** It repeats the erasure every 5 s until it succeeds, for the parts that have not been stored again meanwhile.

**Tests.** `tests/cases/custody/failed_erasure_is_never_repeated.py`; `SegmentStoreTest.FailedErasureIsRepeatedButSparesWhatWasStoredAgain`.

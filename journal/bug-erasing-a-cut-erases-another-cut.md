# Erasing one cut erased the pinned segments of another

A model that tested custody at 82b5ee6 found it. Cut A was withdrawn and evicted, cut B of the same range was published, and A was restored and later erased. Each
custodian of B erased 3 or 4 of its 5 segments.

**Cause.** `SegmentStore::update_entry` dropped an evicted entry with its `retain_count`, while the ledger still had the suspended obligation. The later
release took the count from 0 to 2^32 - 1, and `pin_count + retain_count == 0` then held for a segment with one pin.

**Fix.** An entry stays while it is retained, with or without bytes. That costs one map entry for each evicted segment, for at most 60 s.

**Tests.** `tests/cases/custody/erasing_a_cut_erases_another_cut.py`; `SegmentStoreTest.ReleasingAnEvictedSegmentKeepsALaterPin`.

# `revoke --erase` did not erase a cut that it listed

Two models that tested the core and the operator's tools at 82b5ee6 found it. The cut pinned the erased part of the feed, and a later `--keep-before`
served it.

**Cause.** Nothing ordered it erased: it only became `untrusted`.

**Fix.** An erasure order names every listed version. Deriving the cut's state from the feed's erased end was built first and dropped: c3ac295 erased
such ends without listing their cuts, so an upgrade would have destroyed those. Repeating an `--erase` of 82b5ee6 now erases the cut.

**Test.** `FeedLengthTest.CutIntoAnErasedTailIsErasedOnlyIfAnOrderListsIt`, `tests/cases/directory/revoke_erase_keeps_listed_cut.py`.

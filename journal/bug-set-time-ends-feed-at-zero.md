# `set-time` ended an acknowledged feed at 0 segments, and its custody with it

Two models that tested the core and the operator's tools at 82b5ee6 found it. Two custodians were off, and the third was revoked or had a new disk.

**Cause.** The inventory passed as complete, and a length of 0 counted as expiry.

**Fix.** No length ends custody. An end from an inventory with a silent pole is a lower bound, and custodians raise any end.

**Test.** `FeedLengthTest.LowerBoundOfZeroKeepsCustodyAndIsRaised`, `tests/cases/directory/set_time_signs_empty_feed.py`,
`tests/cases/directory/set_time_ends_feed_at_0_after_custodian_wipe.py`.

# Key expiry cut from a feed as much as the poles had been off

A model that tested the directory and lifecycle at 82b5ee6 found it. After 25 s with all poles off, 14 of 24 acknowledged segments remained, and a
valid cut became `untrusted`.

A model that tested the operator's tools found the same after a late hand-over (`tests/cases/directory/key_expiry_truncates_late_hand_over.py`).

**Cause.** The upper bound on the length came from the revision's age, which is a lower bound.

**Fix.** The poles report the backlog when they store it, and the bound continues from their reports. No bound is below a pole's report.

**Test.** `FeedEndTest.ExpiryKeepsABacklogThatWasDeliveredAfterAnOutageOfAllPoles`,
`tests/cases/directory/key_expiry_truncates_feed_after_pole_outage.py`.

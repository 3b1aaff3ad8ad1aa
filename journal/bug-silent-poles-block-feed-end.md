# With three poles off, a restarted camera never ended its feed

A model that tested the directory and lifecycle at 82b5ee6 found it. The dead feed hid a running camera on the same name.

**Cause.** Recovery signed a final revision, so it had to wait for a complete inventory.

**Fix.** It signs a feed end from whatever answers, marked as a lower bound, which poles raise.

**Test.** `FeedEndTest.CustodiansRaiseTheEndThatACameraWithAnEmptyDiskSignedWithoutThem`,
`tests/cases/directory/feed_never_ends_with_three_silent_poles.py`.

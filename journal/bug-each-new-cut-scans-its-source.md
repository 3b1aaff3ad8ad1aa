# Each new cut made a node read all cuts of its source

A model found it at 11c0c56, when a script that publishes 15,000 cuts of one clip made no progress for five minutes. A profile of the pole had 92% of its samples in `list_erased_ranges()` and its callees.

**Cause.** Since an erasure covers a cut's expired segments, every change of a cut reviewed its source at once, so the time grew with the square of the number of cuts.

**Fix.** One review of a source covers all changes of a second.

**Cost.** The expired segments of an erased cut are destroyed up to 1 s later.

**Test.** `CutErasureTest.ManyNewCutsShareTheReviewsOfTheirSource`, which fails with an interval of 0.

# `revoke --keep-before` kept segments from after the cutoff if the feed had stalled

A model that tested the directory and lifecycle at 82b5ee6 found it. All 10 later segments were served.

**Cause.** The limit extrapolated the last kept revision through the stall.

**Fix.** The next revision's `next_segment` caps it. That alone would let a thief sign a stall at segment 0 and have `--erase` destroy the recording,
so a pole that stores more than a new revision claims signs a report, which lifts the cap. A thief whose software reports no stall still gains its
length.

**Test.** `FeedLengthTest.StallLowersTheLimitUnlessAPoleRefutesIt`, `FeedEndTest.PolesRefuteARevisionThatDisownsTheirSegments`,
`tests/cases/directory/revoke_keeps_feed_segments_from_after_cutoff.py`.

**Remains.** `ForgedScheduleTest.CutoffInAnUnreportedStallKeepsOnlyThePublishedSegments` is expected to fail. A stall with no revision leaves the same records as a feed on schedule.
A pole could sign that a feed is behind, but so would a custodian that the camera has replaced or cannot reach, and `--erase` would then destroy valid segments on its word. That was reasoned and not built.

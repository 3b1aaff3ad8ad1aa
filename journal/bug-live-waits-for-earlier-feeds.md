# `publish --live` waited for the lost segments of an earlier command

Models that tested custody and publishing found it at 82b5ee6. A new feed was wholly in custody, and its command never exited.

**Cause.** `finish_feed` waited for every publication of the name.

**Fix.** It waits for its own versions. If one of those has segments that cannot be resent, it waits for the rest and exits 1.

**Tests.** `tests/cases/custody/lost_segment_hangs_later_feeds.py`, `tests/cases/publishing/lost_segments_block_hand_over.py`;
`FeedVersionTest.IsNotSettledWhileAMissingSegmentCanBeResent`.

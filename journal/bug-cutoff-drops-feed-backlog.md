# `revoke --keep-before` dropped a backlog that poles had acknowledged

Two models that tested the directory and publishing at 82b5ee6 found it. After a daemon restart 21 of 25 acknowledged segments were kept, and
`--erase` destroyed the rest. A recording that was handed over late lost 26 of 46 s.

**Cause.** The limit allowed one segment for each 2 s since the revision had reached a pole. A backlog arrives faster.

**Fix.** A pole that stores more than the schedule allows signs a feed progress, and the limit continues from those that arrived before the cutoff.
See `feed-ends.md`.

**Test.** `FeedLengthTest.CutoffKeepsABacklogThatPolesHadStoredByThen`, `tests/cases/directory/revoke_erases_feed_segments_from_before_cutoff.py`,
`tests/cases/publishing/keep_before_truncates_late_hand_over.py`.

# The end from a corrected `set-time` truncated the feed at the real expiry

A model that tested the directory and lifecycle at 82b5ee6 found it. The feed kept 2 of 16 segments, and repeating `set-time` did not help.

**Cause.** The feed end outlived the correction, applied at the next expiry, and made `set-time` skip the feed.

**Fix.** A feed end states the generation of site time, and does not apply to a later one. Comparing ages was rejected: an equal record that is signed
again could keep its old age.

**Test.** `FeedLengthTest.EndFromACorrectedExpiryDoesNotApplyAtTheNextOne`, `tests/cases/directory/stale_feed_end_truncates_feed_at_key_expiry.py`.

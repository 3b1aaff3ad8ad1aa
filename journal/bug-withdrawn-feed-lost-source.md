# Withdrawing a running feed raised `lost_source` for an hour

A model that tested the operator's tools at 82b5ee6 found it.

**Cause.** Only a feed's normal end removed its source.

**Fix.** A source whose version is no longer served is dropped, unless its key has expired, which nobody intended.

**Test.** `tests/cases/fleet/withdrawn_feed_raises_lost_source.py`.

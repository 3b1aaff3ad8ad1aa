# `trace` failed for a feed that plays

A model that tested forwarding at 82b5ee6 found it. It exited with 1 for an ended feed whose segment 0 had expired.

**Cause.** It always fetched segment 0.

**Fix.** It fetches the segment at which a player starts.

**Test.** `tests/cases/forwarding/trace_fails_for_partly_expired_feed.py`.

# A paused daemon made `publish --live` publish a segment twice

A model that tested publishing at 82b5ee6 found it. After a pause of 45 s the feed had frames 0-179 and 120-599.

**Cause.** The call timed out, the daemon ran it on resuming, and the client sent the segment again as part of the next version.

**Fix.** A segment gets its version and number before it is sent, and keeps them, so whether the call ran does not matter.

**Tests.** `tests/cases/publishing/feed_segment_duplicated_after_pause.py`; `InterruptedFeedTest.ARequestOfTheOldConnectionCannotRepeatASegment`.

# A hung daemon let the queue of `publish` grow without limit

A model found it by reading `publish` at 1cce79a.

**Cause.** Each segment caused one call, which took 40 s to time out. The other 19 segments of that time stayed in the encoder's queue, which the 20-minute limit does not count.

**Fix.** After a slow call that fails, the segments of its duration join the backlog before the next call.

**Test.** `tests/cases/publishing/hung_daemon_lifts_backlog_limit.py`, which takes over 20 minutes and is run by hand.

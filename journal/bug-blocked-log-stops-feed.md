# A blocked standard error stopped a feed, or a daemon

A model found it by reading `publish`; the daemon had the same fault. A suspended terminal or a stalled reader of the log's pipe is enough.

**Cause.** The threads that move video also write the log, and a write to a full pipe blocks.

**Fix.** During a live feed, and in the daemon, a write waits at most 100 ms for room. Then lines are dropped, and counted in the next one that fits.
Other commands still wait, so a pager loses no message.

**Rejected.** A writer thread would also cover a log file on a frozen file system, but loses the last lines before a crash.

**Test.** `test_a_feed_and_its_daemon_outlast_a_blocked_log`.

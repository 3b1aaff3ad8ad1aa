# `publish --live` exited 0 after a daemon crash had lost segments

Three models found it at 82b5ee6, testing custody, publishing and recorded histories. A crash during a stalled sync, or while the daemon took a
backlog, lost 4 to 10 segments, and the command said "safe to leave".

**Cause.** The reply to `append_segment` precedes the sync, and the client discarded its copy on that reply. After a restart it checked only that the
version was listed.

**Fix.** The client keeps each segment until `durable_count` passes it, and resends missing ones to the same version; see
[live-durability.md](live-durability.md).

**Tests.** `tests/cases/custody/live_publish_exits_0_after_losing_segments.py`, `tests/cases/publishing/feed_backlog_lost_in_second_crash.py`,
`tests/cases/publishing/feed_survives_power_losses.py`; `InterruptedFeedTest`, `FeedVersionTest`. The first two used to allow one lost segment or exit
1, and now allow neither.

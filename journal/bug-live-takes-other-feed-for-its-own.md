# `publish --live` took an earlier feed of the name for its own

Models that tested publishing and recorded histories found it at 82b5ee6. After a restart during the wait for custody it printed the earlier version.
After a restart on an older disk image it exited 0 for a feed that no node had.

**Cause.** `finish_feed` selected publications by name, and losses were counted only when a new version began.

**Fix.** The client records the versions that it starts, reconciles them after every reconnection, and reports only those.

The first attempt also signed the end of a version of which nothing was left. That record hid the playable earlier feed, so such a version is now only
counted as lost.

**Tests.** `tests/cases/publishing/feed_reports_earlier_version.py`, `tests/cases/history/live_publish_exits_0_after_disk_rollback.py`.

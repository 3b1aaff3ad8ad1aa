# A feed that was withdrawn while its daemon restarted went back on air

Three models found it at 82b5ee6, testing the directory, publishing and recorded histories.

**Cause.** The client began a new version without looking at the state of the previous one.

**Fix.** Once the daemon has caught up, the client reads that state from the history, and exits 1 if it is withdrawn. The error of a publication could
not be used: it is the same for a version whose retention period has ended.

A camera that restarts out of range begins a later version before it can learn of the withdrawal, and a withdrawal never covers later versions.
Stopping the feed then would also stop it for `withdraw NAME/v=OLD`, which makes the same record.

**Tests.** `tests/cases/publishing/withdrawn_feed_returns_after_restart.py`, `tests/cases/directory/withdrawn_feed_continues_after_daemon_restart.py`.

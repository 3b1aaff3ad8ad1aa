# A feed that was withdrawn while its daemon restarted went back on air

Three models found it at 82b5ee6, testing the directory, publishing and recorded histories.

**Cause.** The client began a new version without looking at the state of the previous one.

**Fix.** Once the daemon has caught up, the client reads that state from the history, and exits 1 if it is withdrawn. The error of a publication could
not be used: it is the same for a version whose retention period has ended.

A camera that restarts out of range begins a later version before it can learn of the withdrawal. Such a version now names the one with which its `publish` began, and the withdrawal of a
name covers it. `withdraw NAME/v=OLD` does not, so the record says which of the two it is. Poles apply the rule, so no segment is served before the camera learns of it.

**Tests.** `tests/cases/publishing/withdrawn_feed_returns_after_restart.py`, `tests/cases/directory/withdrawn_feed_continues_after_daemon_restart.py`,
`tests/cases/directory/withdrawn_feed_returns_after_offline_restart.py`, `LifecycleRulesTest.OnlyTheWithdrawalOfANameCoversTheContinuationOfItsFeed`.

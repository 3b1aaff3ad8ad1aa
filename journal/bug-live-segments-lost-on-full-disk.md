# `publish --live` exited 0 after a full disk and a restart had lost segments

A model that tested publishing at 82b5ee6 found it. With the disk full and no pole in range, 14 s were lost.

**Cause.** Segments that could not be stored were only in the cache, and the restarted daemon reported the shorter version as handed over.

**Fix.** The daemon lists `missing_segments`, and the client resends them, with or without a restart; see [live-durability.md](live-durability.md).

**Tests.** `tests/cases/publishing/feed_loss_on_full_disk_exits_zero.py`; `InterruptedFeedTest.DurableCountStopsAtAFailedWriteUntilItIsResent`.

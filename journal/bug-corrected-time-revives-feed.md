# Correcting site time listed an ended feed as running

A model that tested the directory and lifecycle at 82b5ee6 found it. 75 s after `publish` had exited, the playlist still had no end.

**Cause.** A feed end applied only while the key was expired, and nothing finished a writer that had failed.

**Fix.** The origin's end always applies. The daemon looks for feeds with no open writer every 10 s, not only after a start.

**Test.** `FeedEndTest.DaemonEndsTheFeedThatAWrongSiteTimeHasStopped`, `tests/cases/directory/corrected_site_time_lists_ended_feed_as_running.py`.

# A full disk ended a feed that had `--digests`

A model that tested the clients at 82b5ee6 found it. The command exited at the first failed write, with no wait for custody.

**Cause.** `DigestList` threw inside the loop that reads segments.

**Fix.** A feed warns, goes on, and exits 1 after the wait for custody.

**Tests.** `tests/cases/publishing/feed_ends_when_digest_disk_is_full.py`; `test_a_feed_outlives_its_digest_list`.

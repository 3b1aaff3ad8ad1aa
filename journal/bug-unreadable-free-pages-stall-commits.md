# Unreadable free pages stalled every commit after an erasure

A model that tested the store found it, in the first build that [overwrites free pages](bug-free-pages-keep-erased-bytes.md). No release has it.

**Symptom.** A pole had 16 unreadable pages that held no data. After any `--erase`, each of its commits waited 45 s, and `publish` had no third custodian after 200 s.

**Cause.** The overwrite read each free page as a repair does: it retried for 5 s, and threw at the ninth unreadable page. It saved no progress, and started again after each commit.
By reading, an unreadable trunk of the free list likewise cost 5 s after each commit.

**Fix.** A free leaf is read once, and overwritten if that read fails. A damaged or unreadable free list suspends the overwrite until the next erasure, repair or start.

**Cost.** One write for each unreadable free page. While the overwrite is suspended, free pages keep their old bytes; the pole logs an error.

**Tests.** In `PageChecksumsTest`, `UnreadableFreePagesAreReadOnceAndOverwritten` and `DamagedFreeListSuspendsPageClearingUntilARequestOrARepair` fail without the fix.
The tester's script passed in 5 of 5 runs. It depends on the layout of the free pages, so it is not in CI.

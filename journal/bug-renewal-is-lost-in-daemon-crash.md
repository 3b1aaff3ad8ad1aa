# A repeated `publish --retention` exited with 0 and no renewal after a crash of its daemon

**Found by** the model that fixed [a renewal that no pole had](bug-safe-before-poles-have-revision.md), by reading. Another model reproduced it with real daemons.

**Symptom.** The daemon lost the renewal in a crash, before it had synced or sent it. The clip would have expired at the end of its first period.

**Cause.** After it had reconnected, `publish` only waited for the version that it had reused. The restarted daemon still had the first revision's receipts, and called that safe.

**Fix.** `publish` confirms a reused version again after each disconnection, which renews it and discards its receipts.

**Cost.** One more revision and one more round of receipts for each restart during such a repeat; none was measured.

**Test.** `tests/cases/history/renewal_is_lost_in_daemon_crash.py` failed without the fix.

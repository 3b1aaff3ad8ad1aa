# A clip that the directory had refused was published at the next start, without video

Found by a model that tested custody at 1cce79a. The clip became its name's latest version, and was "safe to leave".

**Cause.** Discarding a clip erased its segments and released ranges, but not its saved record. A record with no ranges passed for an older release's complete hand-over.

**Fix.** The record is erased first. At its start a publisher also erases one that is all that remains of a clip, which covers stores that already have one.

**Tests.** `LedgerRecoveryTest.SavedRecordOfADiscardedClipIsNotPublished`; `directory/refused_clip_is_published_without_video`.

# A `revoke` that failed part-way voided video from before the cutoff

A model that tested the operator's tools at 82b5ee6 found it. On a full disk only the first record of 64 clips spread, and the other 6 became
`untrusted`.

**Cause.** Each record of a revocation voids whatever no record yet keeps.

**Fix.** A longer list is signed and synced first in records that have no effect alone. The revocation follows them.

**Test.** `ArrivalTimeTest.PreliminaryRevocationHasNoEffectUntilItsGenerationIsInForce`, `tests/cases/directory/failed_revoke_voids_kept_clips.py`.

# A `revoke` without `--erase` erased video

A model that tested the directory and lifecycle at 82b5ee6 found it. It ran out of range with an earlier time, beside a confirmed `--erase`. Segments
1 to 9 were erased when the partition healed.

**Cause.** Both runs had one generation, and the table combined the lowest limit of one with the erasure flag of the other.

**Fix.** The erasure limit comes only from records that order an erasure, and is independent of the generation in force.

**Test.** `FeedLengthTest.RevocationWithoutErasureNeverWidensAnErasure`, `tests/cases/directory/concurrent_revocations_erase_kept_segments.py`.

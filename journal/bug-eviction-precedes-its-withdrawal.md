# A pole evicted a withdrawn clip before it had stored the withdrawal

A model that tested the store at 2fc4dc8 saw it, with a full disk and a damaged `store.db-checksums`.

**Symptom.** `withdraw --erase` exited with 1. Once there was space and the pole had restarted, it listed the clip and reported its 15 segments as lost.

**Cause.** The disk had refused the withdrawal, which held in memory and was retried every 5 s. The first write with space failed on the damaged checksums, and a failed write evicts withdrawn video. The pole stopped before the next retry.

**Fix.** An eviction after a failed write is followed at once by a sync of the pending records, ahead of the repeated write.

**Rejected.** Keeping the video until the withdrawal is stored: on a full disk, only the eviction makes room for the record.

**Limit.** The command still exits with 1 while the disk has no room for the record, with or without damage. A power loss between the two commits still makes the pole report the segments as lost, and fetch them again.

**Cost.** One more sync after such an eviction.

**Test.** `FailureEvictionTest`, which fails without the fix. The tester's steps on real processes now end with a withdrawn clip and no reported loss.

# A fallback store kept the disk too full for its own merge

A model that tested fleet releases found it, in the first build that [merges that store](bug-fallback-store-drops-revocation.md). No release has it.

**Symptom.** A pole had 5 MiB free and a fallback store of 10 MiB. After the corrected release, every start failed to merge it, and the pole stored no record.

**Cause.** A store refuses records with under 8 MiB free, and the fallback store is removed only after the merge.

**Fix.** The merge may use those 8 MiB for the records and the order.

**Remains.** If the records themselves do not fit, the fallback store still stays until space is freed.

**Cost.** None was measured.

**Test.** `fleet/fallback_store_blocks_its_own_merge` fails without the fix.

# A wrong checksum silently kept erased video on the disk

A model that tested the store at 2fc4dc8 found it: after one flipped bit in `store.db-checksums`, 11 of 32 layers outlived `--erase`, and nothing was logged. The checksums had introduced it.

**Cause.** Every row of a leaf with a wrong checksum was marked as never to be freed, whether or not its chain was damaged. A row whose deletion met a wrong checksum, in a leaf or an overflow page, was only unlinked.

**Fix.** A checksum that is one bit from the computed one is corrected: no flip of one or two bits in a page changes its CRC-32 so little.
After any other mismatch in a leaf, and before an overwrite gives up, `check_overflow_chains` follows every chain. Only the rows that name a missing or free page, or that have a wrong checksum and share a page, are marked.
All other checksums are renewed, so one pass serves for any number of them. A value that still cannot be overwritten is logged as an error.

A wrong checksum of the free list lost its space too, if the repair then failed on a full disk: the list had been emptied, and looked intact. The next repair now rebuilds it, unless the pole has restarted in between.

**Limit.** The bytes of a layer whose own page numbers are damaged remain. An eviction or a refetch that meets damage still only unlinks the row, because a pass over the file for each would stall writes.

**Cost.** That pass reads the whole database, and writes wait for it. It runs only after damage. The time was not measured.

**Tests.** `custody/wrong_checksum_keeps_erased_video`; in `PageChecksumsTest`, `WrongChecksumsKeepNoDestroyedValue`, `FlippedBitInAChecksumKeepsNoPagesOfAnErasedValue`, `RepairThatFollowsAFailedOneRebuildsTheFreeList` and the guard `DestroyingValuesWithJoinedChainsKeepsTheOthers`. All but the guard failed without the fix.

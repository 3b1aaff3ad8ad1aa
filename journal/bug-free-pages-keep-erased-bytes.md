# Free pages kept bytes of erased video

A model that fixed the store's checksums found it, when a new test of erasure failed on an undamaged store. A script on plain SQLite shows the same.

**Cause.** An eviction deletes with `secure_delete = FAST`, which does not clear the pages that it frees. When it merges leaves, a freed leaf keeps a copy of the rows that moved, and so the first 1 to 8 kB of those layers.
A later `--erase` overwrites only the current copy. The bytes of a layer that was itself evicted stay in the same way, until writes reuse its pages.

**Failed attempt.** Freeing a row's overflow pages first, and deleting the row with `secure_delete = ON`, clears the freed leaves. In a script on plain SQLite it doubled the log of an eviction of 66 MB in 35 kB values, from 2.6 to 5.0 MiB.
For consecutive 6 kB values the log grew from 0.15 to 78 MiB. A pole with a full disk could then not evict, so it was not adopted.

**Fix.** After the last destroyed value, the writer fills the free pages with zeros, 512 at a time between commits. It writes them in place, since the log of a full disk has no room, and keeps the used part of each trunk.
A stored key makes it resume after a restart. An erasure starts it also on a pole that has evicted the whole clip. The writer remembers which pages have only zeros, so later erasures skip those.

**Limits.** A free list that fails its checksum is not cleared until it has been repaired. One that an earlier release wrote has no checksum, so a wrong page number in it loses that page now, as it would at the next write.
By reading, a former trunk page that SQLite has reused as the last page of a value can keep old bytes after that value's end.

**Cost.** The first erasure or release of a surplus copy after a start reads all free pages once, and writes those that are not zero. The time was not measured.

**Tests.** In `PageChecksumsTest`, `DestroyedValueLeavesNoCopyInAFreedLeaf` and `OverwriteOfFreeSpaceClearsEvictedValuesAlsoAcrossARestart` fail without the fix. `OverwriteOfFreeSpaceSparesAPageThatADamagedFreeListNames` is a guard.

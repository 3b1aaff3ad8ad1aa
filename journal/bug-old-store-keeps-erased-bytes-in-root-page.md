# A store of 82b5ee6 kept erased bytes in a page that is in use

A model that tested the store found two 32-byte samples of the first clip in page 3, the root of `large_values`, after that clip's erasure. Stores of 1cce79a did not show it.

**Cause.** The root was a leaf with those rows, and that release, which had `secure_delete = OFF`, did not clear its unallocated space when it became an interior page. An erasure overwrote only a value's own pages and the free pages.
All four stores in `site-82b5ee6.tar.xz` have 6 to 7 kB of such bytes.

**Fix.** The clearing of free pages first zeroes that space, if the root is well-formed and matches its checksum.

**Remains.** Two of those stores also have 1 to 2 kB of old bytes in the unallocated space of a leaf. Finding them would read every leaf, about 1 GB of a full card.
Later releases leave none: in a script on plain SQLite with their settings, no sample of 1,579 erased rows remained in a b-tree page.

**Test.** `PageChecksumsTest.OverwriteOfFreeSpaceClearsRowsThatAnOldReleaseLeftInTheRoot`.

# An erasure follows a damaged free list that has no checksum (open)

A model that tested the store flipped one bit in the free list of a store of 1cce79a, so that it named a page of a kept clip. An `--erase` of another clip then destroyed one layer of that copy. The pole fetches it again from another custodian.

**Cause.** [The overwrite of free pages](bug-free-pages-keep-erased-bytes.md) trusts a trunk that has no checksum, as SQLite does.

**Why the overwrite stays.** A build without it lost the same layer when the next clip was published, because SQLite allocated the page. The overwrite only brings that loss forward, and without it an undamaged store keeps erased video.

**Not tried.** Comparing the list with `find_unused_pages`. That reads every page of the store while commits wait, on each upgraded pole.

**Cost.** None: nothing changed.

**Test.** `PageChecksumsTest.OverwriteOfFreeSpaceSparesAPageThatAnOldStoresFreeListNames` is expected to fail.

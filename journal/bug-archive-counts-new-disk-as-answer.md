# A pole with a new disk vouched for an archive

Found by two models at 82b5ee6: one tested export, and one checked recorded histories.

**Symptom.** With two custodians off and the third on a new disk, `export --all` exited 0 with no file for an acknowledged feed.

**Cause.** Two silent poles were tolerated because the third copy would answer, but that copy was gone.

**Fix.** An unsigned end needs every pole's answer. For lists, and for trimming a cut, a pole whose roster lacks a silent pole counts as silent too:
the roster is lost with the disk. With fewer than three poles in reach, publishers are asked for their rosters as well.

**Wrong guess.** The first design stored the disk's creation time. Every disk of a new site is recent, and no age shows that a repair has taken place.

**Tests.** `CoverageTest.ANewDiskCountsAsSilentOnlyUntilItHasSeenEveryPole` and `AnEmptiedPoleLearnsTheSizeOfTheSiteFromAPublisher`;
`tests/cases/publishing/archive_omits_feed_after_disk_replacement.py`; `tests/cases/history/archive_complete_without_feed_after_custodian_wipe.py`.
One assertion of `InventoryTest` had required the wrong result, and now requires the right one.

An old disk image keeps its roster; see `bug-archive-trusts-old-disk-image.md`.

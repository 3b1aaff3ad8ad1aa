# An archive was called complete before the records had arrived

Found by two models at 82b5ee6: one tested export, and one checked recorded histories.

**Symptom.** Just after a partition healed, `export --all` exited 0 with 1 of 9 acknowledged clips.

**Cause.** Any answer to an inventory counted as knowledge of that pole's records, but routes converge before records do. The list was also made
before the inventory.

**Fix.** Each answer carries a hash of the pole's record set, and the pole is asked again until the local replica has had that set. The list is made
afterwards. See [list-completeness.md](list-completeness.md).

**Tests.** `CoverageTest.PolesThatAnswerDoNotCountUntilTheirRecordsHaveArrived` and `TheListIsCompleteWhileCrewsKeepPublishing`;
`tests/cases/publishing/archive_complete_before_directory_sync.py`.

**Cost.** 12 bytes in each inventory page, and up to 10 s of waiting while directories differ.

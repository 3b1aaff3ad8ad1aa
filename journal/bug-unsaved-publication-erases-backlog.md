# A publisher erased a backlog whose publication record was missing

Two models that tested custody at 82b5ee6 found it: one with a disk that was full when a feed began, the other with a damaged index page. The next start erased every stored segment.

**Cause.** A failed `save_publication` was never repeated, and the start took obligations with no publication for an interrupted clip.

**Fix.** A feed's failed save is repeated every 2 s and with each segment. A start rebuilds a missing publication from the directory's record, or waits for that record if the released ranges show that it was saved once. With neither, it only unpins the segments.

If the publication, its released ranges and all its obligations are lost together, nothing resumes the hand-over. It is then not listed, so it is not called safe.

**Test.** `SafeToLeaveTest.FeedWhoseFirstWriteFailedSurvivesAPowerLoss`, `LostPublisherKeysTest`; the cases `failed_first_write_discards_recording` and `damaged_publication_page_erases_backlog`.

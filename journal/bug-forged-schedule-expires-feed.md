# A thief's revision made a feed's later segments expire early

**Found by** a model that read the retention rules while it fixed [a thief's early end](bug-early-end-expires-feed.md). The model that wrote the test found the second cause.

**Symptom.** A forged revision claimed that 1,000 segments were already published. With a retention of 60 s, everything that the camera had published since then lost its service and its custody 60 s after that record.

**Causes.** The camera went on under a revision that it had not signed. And expiry used the revisions of every key that covers the name, although only one key's can be in force.

**Fix.** Before each segment, the camera compares the revision in force with its own. If it is a forged one, the feed continues as a new version, as it does when a spare camera ends. Expiry ignores other keys' revisions.

**Options.** These were compared by reasoning.

| option | why not |
| --- | --- |
| The camera signs a higher revision | The thief can take the highest number. |
| A segment expires by the slowest schedule of any revision | An honest camera's backlog would stay for its whole length beyond the retention period. |
| The same, for custody alone | Nobody could get the bytes: a cutoff that voids the forged record also excludes every later segment. |

**Remains.** A camera that is out of range cannot see the record, so what it records until it returns expires early by up to the time that it was away.
`ForgedScheduleTest.BacklogOfACameraThatWasOutOfRangeKeepsItsRetention` is expected to fail. Poles cannot tell which of one key's two schedules is the camera's.

**Cost.** One comparison of a record for each segment; none was measured.

**Tests.** `ForgedScheduleTest.CameraContinuesAsANewVersionAfterEachForgedRevision` and `RevisionOfAnotherKeyDoesNotShortenTheRetention` failed without the fix. No script with real daemons shows the bug.

# A read error made a pole report an empty feed

Predicted by a model that read the source of 82b5ee6.

**Symptom.** Shown in a unit test only: while reads fail, an inventory has no segments although every pole answers, so the feed's end looks certain.

**Cause.** Before it answers, a pole verifies its last manifest, and went back one segment for each that it could not read.

**Fix.** It stops at the first unreadable segment, and reports the length up to the last unreadable one, with no layers. An export then lists a gap.

**Tests.** `CoverageTest.SegmentsThatCannotBeReadStillCountTowardsTheLength`.

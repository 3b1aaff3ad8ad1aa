# Records from before arrival times counted as arriving at the upgrade

It was a stated limit at 82b5ee6. `revoke --keep-before` voided them for any earlier cutoff, and site time expired a whole feed with its first
segment.

**Cause.** Such a store has no timestamps, and its records state one end of retention.

**Fix.** At the upgrade their calendar age comes from the publisher's clock, the only evidence there is. Site time expires a feed's segments 2 s
apart. A store that c3ac295 or 82b5ee6 has already stamped keeps those stamps.

**Test.** `ArrivalTimeTest.RecordFromBeforeArrivalTimesArrivedWhenItWasPublished`,
`FeedLengthTest.SiteTimeEndsTheRetentionOfAnOldFeedSegmentBySegment`.

A wrong site time could still free such video for eviction. Its custody now ends only once the record's calendar age confirms the period too; the service follows site time, which can be corrected.
Counting the period from the upgrade was rejected, because expired video would return (`LifecycleRulesTest.WrongSiteTimeDoesNotEndTheCustodyOfAnOldClip`).

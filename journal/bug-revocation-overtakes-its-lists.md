# A revocation that overtook its lists briefly stopped the video that it keeps

**Found by** the models that designed revocation, as a limit. Signing the lists first only made it rarer, since replication keeps no order.

**Fix.** The revocation counts its lists and its cutoff. A replica revokes the key at once, but changes no version's state until it has them all, or for 30 s: their only holder may have
gone, and a stolen key's video must still stop. The count is an entry of the kept list that matches no record, because an earlier release would drop a revocation with a new field, and so
trust the key again after a rollback.

**Test.** `LifecycleRulesTest.RevocationWaitsForItsListsButNotForEver`.

**A regression,** which a model found by reading: the thief's video played for those 30 s too. The revocation now states the time since its cutoff, in a second such entry of 12 bytes. A pole that lacks the lists voids at
once what arrived over 3 s after that, and limits running feeds likewise (`UncertainTimeTest.RevocationThatLacksItsListsStopsWhatFollowedItsCutoff`).

With the fix disabled, `UncertainTimeTest` failed.

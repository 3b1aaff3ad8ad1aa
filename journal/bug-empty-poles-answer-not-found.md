# Two emptied poles answered `not_found` for acknowledged video

Found by a model that checked the promises before 82b5ee6.

**Symptom.** Two poles with new disks that reached only each other took themselves for a new site.

**Cause.** An empty pole trusted its lack of records once it had reconciled with any pole.

**Fix.** It answers `not_ready` until it has a record, or three poles are connected and all empty. No smaller site can acknowledge video.

**Tests.** `ReadinessTest.TwoEmptyPolesDoNotTakeThemselvesForANewSite`.

**Not fixed.** Three or more emptied poles that reach only one another are still indistinguishable from a new site.

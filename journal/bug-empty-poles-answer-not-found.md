# Two emptied poles answered `not_found` for acknowledged video

Found by a model that checked the promises before 82b5ee6.

**Symptom.** Two poles with new disks that reached only each other took themselves for a new site.

**Cause.** An empty pole trusted its lack of records once it had reconciled with any pole.

**Fix.** It answers `not_ready` until it has a record, or has been one of three connected poles or publishers that are all empty.

**Wrong guess.** Counting only poles failed `ResolutionTest.MissingNameIsRefusedQuickly`, in which a new site has two poles and a publisher. A publisher holds the whole directory too.

**Tests.** `ReadinessTest.TwoEmptyPolesDoNotTakeThemselvesForANewSite`.

**Not fixed.** Three or more empty nodes that reach only one another cannot be told from a new site. When a third node with records joins two empty poles, its route can
precede its records, and `not_found` is possible until they arrive.

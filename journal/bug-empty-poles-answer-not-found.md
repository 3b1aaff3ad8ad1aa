# Two emptied poles answered `not_found` for acknowledged video

Found by a model that checked the promises before 82b5ee6.

**Symptom.** Two poles with new disks that reached only each other took themselves for a new site.

**Cause.** An empty pole trusted its lack of records once it had reconciled with any pole.

**Fix.** It answers `not_ready` until it has a record, or has been one of three connected poles or publishers that are all empty.

**Wrong guess.** Counting only poles failed `ResolutionTest.MissingNameIsRefusedQuickly`, in which a new site has two poles and a publisher. A publisher holds the whole directory too.

**Tests.** `ReadinessTest.TwoEmptyPolesDoNotTakeThemselvesForANewSite`.

**Three or more.** A model that listed the open bugs showed that three emptied poles still did so, as could two between a third node's route and its records. "Not found" now needs the
poles' answers (`evidence-of-absence.md`), and a node with no records needs every issued pole to have been seen. Tests: `tests/cases/history/three_empty_poles_answer_not_found.py`,
`AbsenceTest.EmptyPolesAreANewSiteOnlyIfTheyHaveSeenEveryPole`.

**Limit.** With no `pole-ids` file and no other pole's certificate, three emptied poles have the same inputs as a new site of three.

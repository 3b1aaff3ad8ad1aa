# `revoke --keep-before` with no pole in range voided earlier video

**Found by** the model that wrote the cutoff record, as a limit of it.

**Cause.** The command signed no cutoff out of range, because poles once gave a publisher's record age 0. That reason had ended with `bug-delayed-cutoff-keeps-thief-records.md`.
The cutoff also had a margin of 2 s, which voided the last records before it.

**Fix.** The cutoff is always signed if the list may be incomplete. The laptop's calendar age covers the time for which it is off. The margin is gone: any threshold is uncertain
by the error of the ages, and the record's date must precede the cutoff as well.

**Tests.** `LifecycleRulesTest.CutoffKeepsARecordFromItsLastSecond`, `tests/cases/directory/offline_revoke_voids_earlier_video.py`.

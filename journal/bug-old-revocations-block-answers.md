# An old revocation ended all "not found" answers after a site-wide restart

Found by a model that tested custody at c82df68. It was a regression from [evidence-of-absence.md](evidence-of-absence.md).

**Symptom.** With one retired pole and one that did not restart, a missing name was `not_ready`.

**Cause.** A revoked pole counts as unverified until some pole has reached all the others. That event was only in memory.

**Fix.** The roster stores those revocations, under `settled-revocations/1`. Unlike contacts, they stay true in an old disk image. They are stored as a set, so that a lost revocation cannot hide a new one.

**Cost.** One synced write for each revoked pole.

**Tests.** `AbsenceTest.ASettledRevocationStaysSettledAfterARestart`; `custody/old_revocations_block_answers`.

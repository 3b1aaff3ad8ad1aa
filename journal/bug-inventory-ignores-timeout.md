# `take_inventory` ignored its timeout

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** With one pole paused, a call with a timeout of 0.5 s returned after 3 s.

**Cause.** The control handler discarded the remaining time.

**Fix.** The collector ends at the caller's deadline, and counts the poles that have not answered as unreachable.

**Tests.** `CoverageTest.AnInventoryEndsAtItsTimeout`; `tests/cases/forwarding/take_inventory_ignores_timeout.py`.

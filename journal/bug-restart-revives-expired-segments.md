# A restart of a camera's daemon served its feed's expired segments again

**Found by** a model that tested the core at 1cce79a; 82b5ee6 did not have it.

**Cause.** The final revision after a restart skips two numbers. Poles took the gap for a missing report of a stall, and kept every segment for another period.

**Fix.** That revision names the one that it follows. A revision that its signer had not seen can only concern the last segment.

**Tests.** `LifecycleRulesTest.FinalRevisionThatSkipsNumbersRevivesNoSegment`, `tests/cases/directory/daemon_restart_revives_expired_segments.py`.

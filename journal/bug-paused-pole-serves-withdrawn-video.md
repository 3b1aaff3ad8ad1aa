# A pole served withdrawn video just after a pause

Found by a model that tested the operator's tools at 82b5ee6.

**Symptom.** A request that had waited on an open connection during the pause got a clip that was withdrawn meanwhile.

**Cause.** Only a timer noticed the pause, and the event loop read the socket first.

**Fix.** Readiness compares the clock with its last tick whenever it is asked.

**Tests.** `tests/cases/directory/paused_pole_serves_withdrawn_clip.py`.

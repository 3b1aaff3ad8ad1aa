# A pole served withdrawn video just after a pause

Found by a model that tested the operator's tools at 82b5ee6.

**Symptom.** A request that had waited on an open control connection during the pause got a clip that was withdrawn meanwhile.

**Cause.** The connection reused the stream that it had last resolved, so the request never waited for the directory to catch up.

**Fix.** A connection reuses a stream only while the directory still serves it, and takes the current description.

**Wrong guess.** That the socket was read before the timer that notices a pause. Checking the clock on every request changed nothing: due timers run first.

**Tests.** `tests/cases/directory/paused_pole_serves_withdrawn_clip.py`.

# A session on an expired key's feed never ended

**Found by** a model that tested the core at f03c3d0.

**Symptom.** Three poles were off during `set-time`, so the length stayed an upper bound. The session waited for a segment that never existed, also after they returned.

**Cause.** A session verified an estimated length only on reaching it.

**Fix.** A stalled viewer measures an estimated length as it does a replaced feed's. Lists and playlists keep the estimate until `set-time` is repeated.

**Cost.** At most one inventory in 15 s for each such feed at a node with a stalled viewer.

**Test.** `tests/cases/directory/session_hangs_after_expiry_with_returned_poles.py`.

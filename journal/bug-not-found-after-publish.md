# `get` said "not found" after `publish` had exited 0

**Found by** a model that recorded client histories at 82b5ee6: at 40% loss on five links, the farthest pole lacked a clip for up to 12.5 s.

**Cause.** `publish` waits for three custodians, not for all poles, and no time bounds a record's way over lossy or failed links. `get` took 3 s of "not found" from
its own node as proof that the name did not exist. `export` and `cut` took the first answer.

**Fix.** The three commands share `wait_for_name`. After 3 s it takes an inventory of the poles' record sets. If fewer than three poles are silent or hold records that
this node lacks, no acknowledged clip can be missing, and the answer is `not_found`. Otherwise it keeps asking, and gives `not_ready` after 30 s.

**Tests.** `tests/cases/history/get_denies_name_during_link_outage.py` fails in every run without the fix. `known_k13_not_found_after_publish.py` fails only in some; it now also requires
`get` to succeed within 60 s.

**Cost.** A mistyped name costs one inventory more, and over 30 s where three or more poles are silent. `export` and `cut` now take 3 s to refuse one.

**All other clients.** That fix left HLS, `/api/streams`, pages, sessions and the control method, on the claim that asking the whole site would let one phone flood it. A budget
refutes the claim: beyond it the answer is `not_ready`, which is never wrong. The check is now in the resolver (`evidence-of-absence.md`), and an unknown stream identifier always gives `not_ready`.
An NDN client waits for the check too, but has only the Nack reason NoRoute for both results. Tests: `AbsenceTest`, `ViewerEventsTest.AMissingNameIsAnErrorWhileThreePolesAreSilent`.

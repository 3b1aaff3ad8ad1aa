# `revoke --keep-before --erase` erased a clip that silent poles had acknowledged before the cutoff

**Found by** a model that read the erasure code at 1cce79a; another reproduced it.

**Symptom.** Three poles took a clip and went off. Its publisher reached the other poles after the cutoff, so they dated the clip from then, and it was listed and erased.

**Cause.** The list used arrival times, which are only upper bounds while poles are silent.

**Fix.** While any pole is silent, no version is certain to follow the cutoff, so the command erases none. They stay `untrusted`, and the cutoff record serves a version once the poles return.

**Failed fixes.** The first spared what the publisher's clock dated before the cutoff, and only with three silent poles. The second counted any silent pole, and also spared each version whose arrival did not confirm its date, from 10 s before to 3 s after.
That still lost a clip whose clock was ahead by the very time that it took to reach the other poles: they have the same records and ages as for a later upload. The second rule remains as `--trust-dates`, for a flood that must go while a pole is down.

**Rejected.** An order that the returning poles could refuse. It would not be final, and would still destroy the other poles' copies, which may be the only whole ones.

**Cost.** While a pole is silent or has never been seen, and is not revoked, `--keep-before --erase` frees no space without that option.

**Tests.** `UncertainTimeTest`; `revoke_erases_clip_that_silent_poles_had.py`, `revoke_erases_clip_of_clock_ahead.py` and `revoke_erases_clip_that_one_silent_pole_had.py` in `tests/cases/directory`.
`UncertainTimeTest.ErasureSparesAClipWhoseClockWasAheadByItsDelay` failed under the second rule.

# Segments that cut-off poles accepted after a key's expiry kept playing

**Found by** a model that compared the promises of 82b5ee6 and 1cce79a. Feed progress records caused it: the script passes on 82b5ee6.

**Cause.** A progress record raised the length without limit, because a pole that was cut off looks by its ages like one that was off.

**Fix.** A pole reports at once what it stores ahead of the schedule, so the schedule and the earlier reports bound what it had at the expiry. A later report counts only up to that bound, taken by calendar
ages, which tell the two poles apart; `bug-holders-off-at-expiry.md` covers wrong clocks. The bound is never below what a plausible camera clock dates before the expiry, since poles of 82b5ee6 reported
no backlog. The excess stays in custody.

**Tests.** `LifecycleRulesTest.CutOffPoleAddsNoSegmentsFromAfterTheExpiry`, `LifecycleRulesTest.PoleThatWasOffAtTheExpiryAddsAllItsSegmentsWhateverTheClocks`,
`tests/cases/directory/cut_off_pole_extends_feed_after_key_expiry.py`.

**Remains.** With a camera's clock that is behind, the late segments look like a backlog that a pole of 82b5ee6 took in time and reports only now. With a pole that restarts with a clock that is behind, they look like
those of a pole that was off. Either stricter rule would hide acknowledged video, so neither was made. `IndistinguishableTimesTest.CameraClockThatIsBehindAddsNoSegmentsAfterTheExpiry` is expected to fail.

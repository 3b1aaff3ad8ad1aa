# Video became `untrusted` if its holders were off when its key expired

It was a stated limit at 82b5ee6. It was neither served nor archived.

**Cause.** Its age omitted the downtime, so it seemed younger than the site time.

**Fix.** A record that is dated before that site time is late only if its calendar age says so too. Age digests count such a record as older, so that
poles without a clock copy the calendar age.

**With wrong clocks.** A holder whose clock has gone back, or is behind the site time that it learns, cannot have measured its downtime. It then takes that time to have been set after its shutdown,
for the records of the keys that the time ends. Correcting the pole's whole wall clock by site time was rejected: one wrong `set-time` would age every record for good, and weaken `--keep-before`.

**With a publisher's clock that was ahead.** A date that is later than the record's age allows proves that clock wrong, and is ignored, also for arrival times. Ignoring every date was rejected: a late clip would then play
whenever its pole's clock was set forward afterwards. No cost was measured. `UncertainTimeTest` and `tests/cases/directory/clock_ahead_makes_valid_clip_untrusted.py` show it.

**Remains.** A clip that is dated between the expiry and its holders' return. The records and clock readings then equal those of such a late clip.
`IndistinguishableTimesTest.ClipThatIsDatedWithinItsHoldersOutageStaysTrusted` is expected to fail.

**Test.** `ArrivalTimeTest.ClipStaysTrustedIfItsHoldersWereOffWhenItsKeyExpired`, `ArrivalTimeTest.DigestsRevealACalendarAgeThatDecidesAState`,
`LifecycleRulesTest.ClipStaysTrustedIfItsHolderReturnsWithAClockThatIsBehind`, `tests/cases/directory/expiry_distrusts_clip_of_poles_that_were_off.py`,
`tests/cases/directory/wrong_clocks_make_valid_clip_untrusted.py`.

With the fix disabled, `UncertainTimeTest` failed.

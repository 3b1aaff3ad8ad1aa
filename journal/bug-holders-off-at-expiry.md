# Video became `untrusted` if its holders were off when its key expired

It was a stated limit at 82b5ee6. It was neither served nor archived.

**Cause.** Its age omitted the downtime, so it seemed younger than the site time.

**Fix.** A record that is dated before that site time is late only if its calendar age says so too. Age digests count such a record as older, so that
poles without a clock copy the calendar age. It needs one holder whose wall clock ran on.

**Test.** `ArrivalTimeTest.ClipStaysTrustedIfItsHoldersWereOffWhenItsKeyExpired`, `ArrivalTimeTest.DigestsRevealACalendarAgeThatDecidesAState`,
`tests/cases/directory/expiry_distrusts_clip_of_poles_that_were_off.py`.

# After an outage, `revoke --keep-before --erase` erased a segment from before the cutoff

**Found by** a model that tested cc6dbaf. Poles had the fault at 1cce79a, and publishers since they lower their ages to the poles'.

**Cause.** After an outage an arrival time comes from wall clocks in whole seconds, and `estimate_arrival_time` took the upper bound, up to 3 s late.

**Fix.** Once the upper bound shows an outage, it returns the lower bound, which is never before the signer's date. `ls --all` and `revoke` use the same time.

**Cost.** After an outage a cutoff can keep what arrived up to 3 s after it. Stored and reported wall-clock times are whole seconds, so a record from just before the cutoff and one from just after it have
the same readings. Finer ones would need new disk and wire formats, and would not help stored records. `IndistinguishableTimesTest.CutoffAfterAnOutageKeepsNothingFromAfterIt` is expected to fail.

**An outage of under 3 s** was not detected, and made arrival times late by its length. Only a restart of the daemon is that short, and the monotonic clock outlasts it. The checkpoint of the running time now has that
clock's reading, and a gap of up to 4 s counts as running time. A margin on every erasure was rejected: it would have left a thief's first segments on the disks for good. It costs 8 bytes.
`UncertainTimeTest.NoRestartMakesAnArrivalTimeLate` shows it.

**Tests.** `StreamRulesTest.ArrivalTimeAfterAnOutageIsALowerBound`, `tests/cases/directory/publisher_erases_segment_from_before_cutoff.py`. Four assertions that expected the true arrival time plus 1 s now expect the true time.

With the fix disabled, `UncertainTimeTest` failed.

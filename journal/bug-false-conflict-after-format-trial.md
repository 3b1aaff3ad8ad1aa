# `switch` failed with a conflict where there had been no partition

A model that tested the fix for [healed partitions](bug-healed-partition-discards-switch.md) at c82df68 found it. A format-changing release passed its trial and was never activated. The trial pole then refused the switch to the next release.

**Cause.** The pole makes such a release its confirmed one when it starts the next attempt, because no other can open the store after a rollback. No order lists that release as an ancestor, so it looked like another partition's.

**Fix.** The pole records that release in `releases/kept-trial.json`, and it causes no conflict. Listing every replaced staged release as an ancestor was rejected: the other side of a partition may have activated it.

**Test.** `tests/fleet/switch_test.cpp`, `tests/cases/fleet/false_conflict_after_format_trial.py`.

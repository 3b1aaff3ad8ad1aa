# A pole set aside a store that a release could still serve

A model that tested the fix for [stranded trial poles](bug-format-change-strands-trial-pole.md) at c82df68 found it in two ways. A pole that ran a format-changing release as its last resort lost power three times, each within 10 s of a start,
and then served none of its video. And a pole whose last trial had rolled back moved away a store of a later version, as after a package downgrade, where it must refuse to start.

**Cause.** The launcher took more than 12 starts with no stable run as proof that no program could use the store. Such a pole spends 9 of them at every boot, and the rule ignored both the attempt's outcome and `has_rolled_back`.

**Fix.** The launcher never moves a store. Checking those two fields would pass both scripts, but proves nothing: a release that crashes and one that loses power at each start both leave the outcome `pending`, and one that did not rejoin may have had no neighbour with power.
Either may have acknowledged video, since the launcher executes the release and never sees how it ends.

**Cost.** A failing release that changed the format stranded its trial poles again, until they got a separate store.

**Test.** `tests/cases/fleet/power_losses_set_aside_working_store.py`, `store_of_other_version_is_set_aside.py`.

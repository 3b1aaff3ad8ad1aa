# Poles on fallback stores hid the third custodian's new disk

A model that reviewed [the previous fix](bug-fallback-poles-shorten-archive.md) found it by reading, and a model that fixed custody at 1cc9473 reproduced it.

**Symptom.** Two custodians of a clip run on fallback stores, and the third gets a new disk. `export --all` exited with 0 without the clip. A feed's inventory counted as complete too, which confirms its end.

**Cause.** A pole vouches for silent poles if it has had a route to them since it got its disk, because they have then passed on their records. A pole on a fallback store routes, and passes on nothing of its own store.

**Fix.** Its route has a flag. Such a route adds nothing to a roster, is no contact after a restart, and settles no revocation.

**Rejected.** A flag in the inventory answer, which the earlier entry suggested. The roster would already have the pole, so the fault would return as soon as that pole was switched off.

**Limit.** As for a dead pole, a new disk that starts within seconds of the change can take the stale route into its roster.

**Cost.** One bit of an existing byte in each route advertisement, and no further message. A neighbour counts as a contact only once its route has arrived.

**Tests.** `fleet/fallback_poles_hide_new_disk`, which fails at 1cc9473. `FallbackStoreDistanceTest`: the first two cases fail without the flag, and the third guards the return to the real store.

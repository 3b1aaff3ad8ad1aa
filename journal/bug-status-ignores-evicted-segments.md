# Evicted video stayed "safe to leave" after all poles had lost it

Found by a model that wrote the cases of the open bugs at 1cce79a.

**Cause.** An evicted segment had no ledger entry, so no audit covered it, and a publisher with an empty ledger sent no probes.

**Fix.** The [count of copies](bug-status-counts-dead-custodians.md) works on ranges, so it needs no entry. A segment that no pole has had for 30 s is lost.

**Test.** `CurrentCopiesTest.EvictedClip*`; `custody/status_ignores_loss_of_evicted_segments`. That script passed at times, probably when it stopped the
publisher before the evicted segments' entries were erased. It now waits for that, and failed 4 of 4 runs at 1cce79a.

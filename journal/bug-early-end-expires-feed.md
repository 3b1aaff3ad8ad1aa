# A thief's early end made all of a feed's segments expire

**Found by** a model that read the retention rules while it fixed `bug-stolen-key-evicts-video.md`.

**Cause.** A feed expired as soon as its first retained segment passed a certain end. An end of 2 did that at once, and poles raised no end of an expired feed.

**Fix.** That rule now only stops the service. Custody lasts for one period after the end's arrival, and poles raise the end of a feed that is still in custody.

**Remains.** A forged revision can claim that later segments are already published. [That bug](bug-forged-schedule-expires-feed.md) has its own file.

**Test.** `LifecycleRulesTest.EarlyEndFreesNoSegmentAndIsRaised`.

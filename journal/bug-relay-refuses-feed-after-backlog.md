# After a camera's backlog, a relay refused the feed's segments

Found by a model that tested the core at 82b5ee6.

**Symptom.** A feed began with 100 segments in 3 s. Behind a pole without custody, 18 of 130 were acknowledged after 60 s.

**Cause.** The pole refused segments that were over 60 s ahead of its estimate of the live edge, and only a relayed manifest advanced that estimate.

**Fix.** Such requests are now [limited in rate](bug-missing-segments-starve-searches.md) instead of refused, and the first that succeeds advances the edge.

**Tests.** `ClientIsolationTest.SegmentsOfABurstFarBeyondTheKnownEdgeAreServed`; `tests/cases/directory/relay_refuses_feed_after_backlog.py`.

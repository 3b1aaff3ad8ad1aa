# An Interest of 8,800 bytes did not cross a hop

Found by a model that tested the core after 82b5ee6.

**Symptom.** It timed out with no Nack, while one of 8,700 bytes reached the producer.

**Cause.** The first node added a HopLimit, which took the packet over the limit, and the next dropped it.

**Fix.** A default HopLimit is left out where it does not fit. An Interest that is too large even so, because it had no nonce, gets Nack NoRoute.

**Tests.** `ClientIsolationTest.InterestOfTheMaximumSizeCrossesTheMesh`; `tests/cases/forwarding/largest_interest_times_out_across_hop.py`.

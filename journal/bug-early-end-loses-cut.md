# A cut stayed `untrusted` once its expired source had too low an end

**Found by** a model that tested the core at f03c3d0.

**Symptom.** A camera with a new disk signed a lower bound while the custodians were off. They returned after the feed had expired, and the acknowledged cut was never served again.

**Cause.** The cut lay beyond that end, and poles raised only the ends of feeds that were served or in custody.

**Fix.** Poles also raise the end of an expired feed that has a cut beyond it.

**Cost.** One progress record for such a feed.

**Test.** `tests/cases/directory/early_end_of_expired_feed_loses_cut.py`.

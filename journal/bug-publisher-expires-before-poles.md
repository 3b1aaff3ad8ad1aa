# A publisher refused a clip that the poles still served

**Found by** a model that tested the core at 1cce79a.

**Symptom.** After the poles had been off, requests that reached the publisher ended with `withdrawn`, and `export --all` on it left the clip out with status 0.

**Cause.** The publisher had counted time that the poles had not, and ages were only ever raised.

**Fix.** A publisher lowers its ages to a ready pole's. It keeps its calendar ages, which may be the only evidence of an arrival time for `revoke --keep-before`.

**Cost.** One copy of all ages after an outage, in replies of 80.

**Tests.** `LifecycleRepairTest.PublisherThatRanThroughAnOutageServesWhatThePolesRetain`, `tests/cases/directory/publisher_refuses_clip_that_poles_serve.py`.

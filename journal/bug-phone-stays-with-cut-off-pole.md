# A phone stayed with a pole that had lost its backbone

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** A phone in range of two poles stalled, and `get` ended in `no_route`, until the cut-off pole was killed.

**Cause.** Poles were ranked by beacons, silence and viewer count. A refusal counted as a reply, and led only to a query for other phones.

**Fix.** After `no_route`, a pole ranks below those that have not failed within 10 s, and pending requests start afresh at the new pole. A dead camera
causes about two changes of pole in 10 s. The first ranking [had a fault](bug-missing-clip-moves-phone-to-cut-off-pole.md).

**Tests.** `FailoverTest.PhoneLeavesAPoleThatHasLostItsBackbone` and `.PhoneGetsNoRouteAndSettles*`; `tests/cases/forwarding/phone_stays_with_cut_off_pole.py`.

**Cost.** With several poles in range, `no_route` for a segment that none can get takes one more search.

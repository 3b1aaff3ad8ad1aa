# One client's low HopLimit ended other clients' Interests

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** A client got Nack NoRoute although the producer had its Interest, after another client sent the same name with HopLimit 1.

**Cause.** An entry was forwarded on the terms of its latest requester, and refused as a whole if those allowed no next hop. In the other order,
a client was merged into an Interest that could not reach the producer.

**Fix.** An entry is forwarded with the highest limit of its requesters, and again when that rises. An Interest from the entry's own upstream no
longer removes that upstream.

**Tests.** `LowHopLimitTest`; `tests/cases/forwarding/low_hop_limit_refuses_merged_interests.py`.

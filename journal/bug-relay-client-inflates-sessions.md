# One client of an off-site relay set the site's session figures

A model that tested the operator's tools at 82b5ee6 found it: 200 frozen sessions in 5 s, from one address.

**Cause.** Without an access radio the gateway dropped the client's identity, so each connection had a new budget.

**Fix.** `SessionTracker` gets the address's key on every gateway.

**Cost.** Viewers behind one NAT count as one on a relay, as they do on a pole. A proxy on the gateway's own host still counts each connection.

**Test.** `tests/cases/fleet/one_relay_client_inflates_sessions.py`.

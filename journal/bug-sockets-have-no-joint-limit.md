# A client's `/channel` and `/ndn` sockets had no joint limit

The model that [limited HLS clients](bug-greedy-http-client-freezes-viewers.md) listed it. One address can open 32 sockets, and each had the limits of a whole client.

**Cause.** Only the HLS routes used `ClientFetchLimiter`, and the quota of pending Interests was for each face.

**Fix.** `FetchLimitedPlayers` puts the requests of pages and HLS players under one limit for each address. The `/ndn` faces of an address share one quota. Their fetches are paced transfers, so they need no slots.

**Cost.** Off the access radio, pages behind one address start two uncached videos at a time. Not measured.

**Tests.** `tests/cases/gateway/greedy_pages_freeze_viewer.py`; `ForwardingTest.TheFacesOfOneClientShareOneQuota`.

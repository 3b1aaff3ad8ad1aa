# One HTTP client's downloads froze other viewers of a clip

A model listed it among the known bugs at 82b5ee6, and another reproduced it at 1cce79a.

**Symptom.** A relay was behind a 2 Mbit/s tunnel. While one client fetched a clip's segments on 30 connections, another viewer of that clip was frozen for 11.6 of 20 s.
A viewer of a live feed did not freeze, but fell from two layers to one.

**Cause.** `RequestLimiter` covers only the access radio. Elsewhere each connection started an urgent fetch, and the viewer's one request competed with 30.

**Fix.** `ClientFetchLimiter` lets a client request two uncached segments at a time. The rest wait in order. It sets no rate, since one address can be an office, and cached or shared segments need no slot.
A slot ends after 2 s, so that missing segments do not block the client's others. The viewer now does not freeze.

At first a request could wait for its whole 10 s. Most then got a slot just before their timeout, and only 25 of 74 succeeded. A request is now refused after 5 s.

**Tests.** `ClientFetchLimiterTest`; `tests/cases/gateway/greedy_client_freezes_viewer.py`.

**Cost.** In that case the greedy client got about 87 segments instead of 135, and `quota_exceeded` or a timeout for the rest. A request that has waited does not wait for enhancement layers unless it has `wait_ms`.

## What remains

- The viewer still falls from two layers to one: `tests/cases/gateway/greedy_client_lowers_picture.py` shows it. The limiter does not prevent it, and nor did
  [the phones' quota](bug-one-phone-displaces-layers.md). Base layers go before all enhancement layers, and the pole cannot tell these requests from those of several viewers behind one address.
  A share of each link for each client would need requests to carry the client's identity across the mesh, which is a new feature. [A rate limit at the gateway](bug-greedy-client-lowers-picture.md) was tried and undone.
- On the access radio the same client froze the viewer for 2.1 s in one run, within `RequestLimiter`'s limits. This limiter is not applied there.

# Requests for segments that do not exist hid video in custody

Found by three models that tested the gateway, forwarding and client histories at 82b5ee6. The fault sweep had shown it as a rare failure of
the custody audit under loss and floods.

**Symptom.** While one client asked for far-future segments of a feed, or 400 clients for segments of a dead camera's feed, fetches of
acknowledged clips ended in `no_route`, also at other poles.

**Cause.** Each such request crossed the site, was refused, and started a site-wide search. Nothing limited searches, so they filled the search
table, the broadcast queue and the control budget. A full table was then reported as `no_route`.

**Fix.** `MissLimiter` gives each stream and each node a token bucket. A lookup that succeeds returns its token, so only misses are limited.
It guards searches, and requests that lie far beyond what a node has seen of a feed (`SpeculationGate`). A stream gets a quarter of the search
table at most, and a search that finds the table full is repeated.

| alternative | why not |
| --- | --- |
| A quota for each client | The 400 clients are on seven poles, and each is modest. |
| A cap on concurrent searches | Requests with a short lifetime cancel their search, and free its slot after the flood has left. |
| A negative cache for each stream | It hides the stream's segments on other custodians. |
| Holding back every request that is 60 s ahead by the clock | A camera that sends a backlog runs ahead of the clock. Poles used that rule to refuse neighbours, and so refused segments that existed. It is gone. |
| Always the lowest segment first | Clients that retry a few lost segments would starve the later ones. |

The first version left a request in the queue for a search although the route to its origin had returned, which would have slowed the recovery
from a partition. Such a request now asks its target again.

**Tests.** `MissLimiterTest`, `ClientIsolationTest`; `tests/cases/gateway/ndn_socket_starves_holder_searches.py`,
`forwarding/future_interests_block_holder_search.py` and `history/known_k1_holder_search_fails_under_flood.py`. The last rejects any
`no_route`, and now also requires every segment within three attempts.

**Cost.** A client that asks for many unavailable segments of one stream gets `timeout` for most of them, instead of a quick `no_route`.

These are single simulations of 82b5ee6 and 5c5cfd6, which has the other forwarding, custody and directory fixes too. None had a violation. The
last three have a fifth of their audience.

| scenario, seeds | good sessions with nodes | with browsers |
| --- | --- | --- |
| smoke, carried-copies and cache-pressure (its own clients), 901 and 902 | 1 → 1 | 1 → 1 |
| harsh-radio, 901 and 902 | 1 → 1 | 0.9962 → 0.9962, 0.9981 → 0.9944 |
| main-stage-failure, 901 | 1 → 1 | 1 → 0.9986 |
| jammed-bridge, 901 | 1 → 1 | 1 → 1 |
| peak-faults, 901 | 0.9956 → 0.9956 | 0.9956 → 0.9956 |

Mean played kbps changed by -8% to +9%.

**Open.** A search for an intact segment waits its turn among the misses of its stream, which get one token a second. Only the search shows whether a segment exists, so no order favours
the intact one for every pattern of misses, and a higher rate is the flood that this limit stops. `MissLimiterTest.ScatteredMissesDelayALaterSegmentByAtMostTwoSeconds` is expected to fail.

# A refusal by the backbone reaches the page

**Problem.** `SegmentPusher` passed on `over_capacity`, but not the mesh's `congestion`. The page showed a spinner and then an outage, pinged
as if its pole had gone, and its session counted as admitted. Each retry was also charged to the client's request limit.

**Decision.** A page that has had nothing to play for 1.5 s gets `congestion` once, and then behaves like a refused one. Before that, a
retry may still give it a good start. The charge is refunded, and a stock player gets `Retry-After`.

**Measured** on a chain of three 12 Mbit/s hops that carries about seven base layers, with 14 feeds of 10 viewers, seeds 11 to 20, and with the backoff below, which was later removed:

| | before | after |
| --- | --- | --- |
| good sessions | 0.39 to 0.50 | the same on eight seeds; 0.44 to 0.29 on one, and 0.39 to 0.54 on another |
| `admitted_good_ratio` | 0.39 to 0.50 | 0.62 to 1.00 on nine seeds, and 0.30 on one |
| sessions that never started; sessions that were told | 660; 0 | 630; 542 |

On the seed with 0.29, the chain admitted further feeds and its requests timed out, so there was no refusal to pass on.

**Not kept: a backoff for each stream at the pole,** from 0.25 to 4 s, in front of both the segment fetches and the live edge queries. I expected
each waiting page to add retries. Against a source that refuses at once it cut 600 requests a minute to under 40, but on the chain the relays sent
5,588 refusals with it and 5,689 without (seed 13). A pole's pages already share one fetch, and the forwarder spaces its own retries. The backoff would also have
refused a playing viewer who roams in while a new viewer's refusal is remembered.

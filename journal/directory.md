# A replicated directory in place of routes to names

## Problem

The starting design routes on name prefixes and discovers versions by asking the publisher. With 10,000
clips whose publishers leave, that needs 10,000 routes or a flood for each tap, and it gives withdrawals,
revocations and the catalogue no home. All records together are about 7 MB, so every pole can hold them.

## Decisions

- **Flood, then repair.** Summaries alone cost one summary interval for each hop. With a push, a new clip
  reaches the sampled poles of `festival-1000` in 0.21 s (p99).
- **Pull only, with a memory of hashes that yielded nothing.** Replicas can differ for good (a full
  index, an expired certificate). A protocol that runs until the hashes agree would then never stop.
- **SHA-256 of the sorted fingerprints, not their XOR.** With XOR, a stolen key could choose 64 records
  whose fingerprints cancel its own revocation's. Not built.
- **Revocation keeps the bytes.** It is the operator's emergency action, and may name the wrong key.
- **Versions without the wall clock.** Using it as a floor for an isolated publisher would leave only 20
  random bits below 2^53. Skipping 1,024 counters needs no clock and leaves 28.

## What went wrong

| guess | what happened | change |
| --- | --- | --- |
| Two broadcasts of each record are enough. | True on the grid. On a five-hop chain at 40% loss with no link retries, a record had not arrived after 6 s. | Up to six broadcasts, by neighbour count, and a 30 ms first retry for pulls. |
| Pulling whenever a hash is unknown is cheap. | An empty pole's hash changes constantly, so all its neighbours kept descending its tree: 21% of the channel for 20 s. At 40 new clips a second, control took 49%. | A ready node ignores neighbours that are not, and pulls once in 2 s on average: 2.1% and 19%. The two changes were measured together. |
| A pole that finds no neighbour in 3 s is isolated. | With handshakes delayed by 5 s, a restarted pole served a withdrawn clip. | An unauthenticated "ready" summary extends the wait. The first version still failed on 6 of 60 seeds, because summaries had backed off past the 1 s extension; they now stay at 300 ms during a catch-up. |
| Verify signatures again when a stored record is first used. | Listing 10,000 clips would verify 10,000 signatures in one turn of the event loop. | A checksum detects bit rot, and the disk holds the pole's private key anyway. |
| Refuse each query beyond the quota, so that the client backs off. | A real flooder ignores refusals. On `cache-pressure` the pole's replies took 2.8 s of airtime. | Two refusals a second, then silence: 0.45 s. The forwarder and the flood generator also changed between the two runs. |
| The flood is cheap at any plausible publishing rate. | Each clip a second took 1% of every pole's channel: 4.2% at four. | Beyond a burst, new names get half the copies and are suppressed on overhearing, and summaries stop following each record: 2.3%, with `clip_available_s.p99` at 0.10 s. Pacing the publisher was rejected, because an import of 10,000 names would take over an hour. The benchmark now fills at 4 clips a second; 40 a second was not measured again, and should still be far above 3%. |

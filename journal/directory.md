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
| The flood is cheap at any plausible publishing rate. | Each clip a second took 1% of every pole's channel: 4.2% at four. | Beyond a burst, new names get half the copies and are suppressed on overhearing, and summaries stop following each record: 2.3%, with `clip_available_s.p99` at 0.10 s. Pacing the publisher was rejected, because an import of 10,000 names would take over an hour. |

## 40 clips a second

A record and its certificate take about 650 bytes, and each clip had its own flood: 9.5% of the channel at 40 clips a
second. Worst 20 s of all control traffic on the 21 poles of `bench/custody/three-days.toml`, cut to 2,000 clips, one seed:

| change, cumulative | 4 a second | 40 a second |
| --- | --- | --- |
| none | 2.3% | 11.9% |
| shared custody messages; the publisher holds new names for 1 s; pushes are compressed | 1.5% | 6.8% |
| a sync reply lists the newest records; no pull from a neighbour that is just behind | 0.9% | 4.1% |
| no pull for 150 ms after a change | | 3.1% |
| suppression after two overheard copies, not three | | 2.4% |

Names are held only at their origin, because a delay on each hop would add up over 20 hops. `clip_available_s.p99` is
1.1 s during an import. Announcing fingerprints and pulling by unicast was estimated at 2% for the fixed cost of
its transmissions, and was not built.

With 10,000 clips, single windows still reached 3.9%. Worst window of each of six seeds:

| change, each by itself | 40 a second | kept |
| --- | --- | --- |
| none | 2.8-3.9% | |
| suppression after one copy (before offers were paced by size) | 3.2-3.9% | no: reconciliation costs more than it saves |
| ranges are also compared without the local newest records | 2.8-3.5% | no |
| 384 newest records in a reply, not 128 | 2.9-3.4% | no |
| the origin sends its full number of copies | 2.4-2.8% | yes |

The first three were guesses that reconciliation was inefficient. But the origin sent each frame once, and when all its few
neighbours missed one, every pole had to pull it.

A review found that the two delays had no bound. A withdrawal can lower the record count, so a pole that missed one
took its neighbours to be behind for as long as an import lasted. A difference that lasts 8 s is now always reconciled.

## Broadcasts alone do not cross a jam

On generated site 1, a jammer kept one pole of a corridor 76% busy, and its neighbour could not hear it. Every broadcast of a new
clip's record and of the summaries was lost for 10 s, so all 173 viewers beyond started late: 0.69 to 0.85 good sessions on four of
eight runs, and 1.0 with base layers alone. A pole now repeats a record by unicast to each neighbour that it has not heard pass it on.
Six seeds then gave 0.98 to 1.0.

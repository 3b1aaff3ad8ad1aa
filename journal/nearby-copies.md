# Nearby copies

## The problem

Only the path to the publisher and the three custodians could answer. A pole refused a clip that its neighbour had
cached, phones supplied 0.0-0.2% of the bytes, and no camper in `carried-copies` ever started. Phone-to-phone sharing
does nothing in the `field` profile, where a phone talks only to its pole, and browsers kept nothing.

## Designs considered

Only the chosen ones were built; the others were rejected on estimates.

| question | chosen | rejected |
| --- | --- | --- |
| How does a pole learn what phones hold? | Offers, on a schedule that the pole sets | A query for each miss: browsers receive only unicast, so one miss costs a frame for each page |
| How does it learn what poles hold? | A one-hop query by every pole on the path | Periodic cache summaries cost airtime when nobody replays. A two-hop search delays the first segment, and its target takes over the merged requests at the pole between |
| What does a page store? | The fMP4 that it played, with the manifest appended | NDN packets: the page would need the layer merging in TypeScript, or a second download |
| How does a node upload? | With the pages' read protocol | The block transport: a second pole-side path, which browsers cannot use |
| Do caches answer the custodian search? | In its last ring only | In every ring: thumbnails put a base layer in most caches, and it would hide the custodians with all four |

The cost of the fMP4 choice is that a page uploads all the layers that it has, even when only the base is needed.

## What went wrong

Seed 1 unless stated, while the forwarder was still being tuned, so compare only within a row.

| symptom | cause | effect of the fix |
| --- | --- | --- |
| No camper started, though segments 1 and 2 were uploaded | The record's segment number, 0xffffffff, plus one is 0, so the range encoder merged segment 0 into it. The unit tests missed it | campers 0 → 0.94-1 on six seeds |
| Most four-layer uploads in a busy cell timed out | The phone's feedback gate took each window of chunks for an unanswered request and doubled its backoff | campers 1 on eight seeds; upload airtime 1.0-1.4 s → 0.35-0.9 s |
| `long-tail` played less with copies: 630 kbps against 875 | After a neighbour had supplied the lower layers, the request for the rest was no longer a first request, so no hop counted it as demand | 630 → 1,074 kbps, measured together with the previous fix |
| The first campers at a pole started after up to 2.7 s | The pole tried up to six phones that had roamed away, for 450 ms each. It now asks the next after 150 ms | seeds 1-20: late starts 3 → 1 of 1,600, seeds with a 99th percentile over 0.5 s 11 → 4; `long-tail` with browsers takes 3-6% more backbone airtime, on three seeds |

Raising a stream's ceiling to the layer count of a nearby copy looked necessary, because the ceiling comes from a route
that the copy does not use. It gave 1,054 and 1,059 kbps against 1,074 and 1,070 on two seeds, and was removed.

## Gains and costs

`docs/design/nearby-copies.md` has the current figures. At equal video (`long-tail`, `--layers 1`), the backbone's airtime falls by
40-44%, and phones supply 7-8% of the bytes. With all layers the backbone is busy, so the weights favour phones: they supply
33-36%, and access airtime rises by 57-96%. Airtime summed over all radios then changes little, but it moves from the one shared
channel to twelve. With browsers the whole saving goes into quality (23-63% more).

Queries and summaries are 1.5% of the backbone's airtime in `long-tail`, and 5% with base layers alone. Summaries
collide, because all holders reply at once; a random delay has not been tried.

| one seed, off → on | lowest group's good ratio | backbone airtime, s | queries and summaries, s | offers and reads, s (of access airtime) |
| --- | --- | --- | --- | --- |
| festival-1000 | 1 → 1 | 1,086 → 1,076 | 0.6 | 1.6 (1,564) |
| replay-storm | 1 → 1 | 645 → 635 | 0.6 | 2.4 (1,384) |
| front-row | 0.999 → 0.999 | 17 → 17 | 0 | 0.3 (26) |
| slow-backbone | 0.987 → 0.991 | 272 → 274 | 0.2 | 0.7 (182) |
| cache-pressure | 1 → 1 | 59 → 58 | 0.1 | 0.2 (89) |
| single-radio | 1 → 0.996 | 137 → 136 | 0 | 0.6 (same radio) |

In `cache-pressure` the replays went from 478 to 660 kbps and the live feed from 2,433 to 1,716; the cause was not examined.

A crowd's first offers are not scheduled, which is most of `front-row`'s cost. A phone that leaves a crowd keeps that cell's
long interval, so its next pole can wait minutes to learn of it.

## The simulated page offers later than the shipped one

carried-copies with browsers gave the campers 0.875, 0.05 and 0.61 good sessions on seeds 101 to 103, although its test passes on seed 1. The simulated page uses a
node's first delay of 10 to 30 s and restarts it on each connection, so a walker that roams every few seconds never offers. The shipped page waits 3 s.

With 3 s in the simulator, the campers get 1.0 on seeds 1 and 101 to 105. The earlier offers cost airtime in an arrival storm: `BrowserAdmissionTest` had 170 playing
at a large access point instead of 174, and 344 good sessions of 350 on three poles, where it needs 346. So both pages now wait 10 to 30 s after a connection only while they play, which is when a full pole moves them.
The campers then have 1.0 on seeds 101 to 103, and both tests pass.

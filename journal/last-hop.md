# The last hop

Figures are `good_session_ratio` and kbps, as means of seeds 1-8 unless stated. Layer admission was rewritten at
the same time, so compare only figures in one row or sentence. Nearly every gain came from logging each
transmission and reading the frames of one bad session.

## Power save (harsh-radio)

A unicast in a fade raises the contention window to 511 or 1,023. Broadcasts released then take 3 to 5 ms each,
and at over 200 frames a second the next beacon comes before they end, so the unicast never gets its turn. Name
replies waited 2 s. That, not the unicast rate, was why unicast did so badly beside broadcast.

| step | good | kbps |
| --- | --- | --- |
| before (seeds 1-4) | 0.953 | 511 |
| before, two layers forced (seeds 1-4) | 0.880 | 589 |
| `DtimBatch`, two layers forced | 0.925; 0.96-1.0 without seed 1 | 662 |
| `DtimBatch`, the old budget of 52% | 0.927 | 535 |
| a budget of 90%, and unicast within 1.5 s / 2.5 s of the deadline | 0.987 / 0.994 | 706 / 697 |
| the feedback gate and the first three bugs below; a cost penalty in place of that deadline | 0.999 | 731 |

- The first phase estimator moved one estimate later whenever a unicast completed too early. It learned only
  from batches that outlasted the pause, so never from base layers alone. harsh-radio hid that; a new site with two
  hidden poles showed it. Excluding phases took that site from 0.906 to 0.969 (16 seeds), and starting with base
  layers from 0.959 to 0.990.
- A pole does not hear of the harm that it does to a hidden pole's phones, but its own unicasts collide too.
  Pricing a frame by (0.7 / delivery ratio) to the power 1 / 2 / 4 gave 0.997 / 0.997 / 1.000 at 794 / 767 / 746 kbps on
  eight of the harder seeds. We use 3, and 0.75.
- 400 viewers who join one pole within 5 s, and then 200 replays: 0.58 before, and 0.27 with the first `DtimBatch`,
  whose queue never drained in time. A pause that grows, with unpacked replies, gave 0.87, and the later steps 0.93 (0.89 with beacon skipping).
  Packing only a backlog of 4, 16 or 40 replies gave 0.63 to 0.74.
- Limiting queued replies when there was no batch took `cdn` from 0.54 to 0.50 good (seeds 1-3); without that it has 0.59.
- On seed 1 two hidden poles' beacons nearly coincide, and single runs misled us: the cell either works or
  falls into a state in which both poles repair all the time. With slightly varied constants (first 60 s), 6 of 8
  runs with a repair penalty of 0.15 or 0.4 s had under 0.77 good. Skipping beacons at random while the batch is under 50% / 80% / 100% full left 3 of 8 /
  2 of 24 / 0 of 8 runs below 0.99. Fewer unicast repairs made it worse.
- Pricing collisions from 25% of failed unicasts, not 30%, failed `LastHopTest` (354 against 445 kbps) and cost harsh-radio 5% over
  24 seeds, so we went back. One of those 24 runs has a `base_priority` violation at 30%, and none at 25%.
- Not built: the manifest inside the code (its copies take under 2% of the access data airtime), and a choice of
  mode for each phone.

## Bugs that the traces showed

1. A live edge's manifest was queued after the outbox had been flushed, and left as an unacknowledged broadcast.
   The median startup fell from 0.32 s to 0.16 s.
2. The gate stayed shut above 60% failed attempts, which a few fades cause. Phones were silent for 3 s.
3. A phone that left its pole's range kept asking it, with a nearer pole on the same channel.
4. Each enhancement symbol postponed the poll for one missing base packet, up to the deadline.
5. A pole sent no status for data that was still queued, so the phone's retries closed its own gate.
6. A finished layer kept its due time, so a latecomer's top-up counted as a late base layer and paused all enhancement.

## Crowds (front-row with 1,500 viewers, seeds 1-3)

Loss cannot tell a phone that its cell is congested, because fades lose up to 40%. As in RTCP, the phones
now share a fixed rate. That made the collapse last 2 s instead of 30 s (0.953, 1,203 kbps). Its trigger was a
delayed enhancement layer, for which the whole crowd polled within 250 ms although the pole would not have repaired it.
Without those polls, with the others spread, and with 4% of phones needed to signal distress: 0.997 and 1,774 kbps.

Letting 2 phones instead of 0.5 lack the average block saved redundancy, but gave 2,417 against 2,557 kbps on front-row (seeds 1-2).

## One radio

Base layers took 58% of the time, summed over the site: 28 for the unicast tree and 21 for broadcasts that every
neighbouring pole heard anyway. With poles merged into those broadcasts they take 34%.

| variation | result |
| --- | --- |
| treat a pole exactly as a phone | 0.13 good: poles do not accept signed broadcast statuses and manifests |
| spread a relayed layer over 400 / 250 / 120 ms | 0.869 / 0.970 / 0.989 good |
| poles use the phones' poll timing / the backbone's | 0.980 / 0.992 |
| first 42 s, 24 seeds: unicast to a pole with an urgent request / no such exception | 0.995 / 0.998 |
| add layers up to a load of 0.65 / 0.78 / 0.88 / 1 | 487 / 593 / 657 / 679 kbps, each 0.998 good or more |
| count broadcast base layers against custody's share | no change; removed |

Phones already used the symbols of every pole that they heard.

## Phones that answer to save airtime: not built

A phone's unicast takes the same channel and rate as its pole's, plus a query and an offer. It could save only
backbone airtime, for layers that the pole has evicted. Fetches repeated after 8 s or more were none of the backbone's
data frames on replay-storm, and 16% on cache-pressure, whose bottleneck is the access channel.

## Open

- Hidden poles whose beacons nearly coincide avoid each other only by chance, and eight runs do not show that the bad
  state is gone. They could agree on alternate beacons over the backbone.
- A DTIM period of 307 ms gives 0.86 good; 100 ms gives 0.999.
- A 5 x 5 single-radio site with a replay burst is over 80% busy, nearly all with base layers: 0.75 good, against 0.71 before.

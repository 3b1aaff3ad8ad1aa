# Custody for three days of video

## Problem

Custody had been measured on minutes of video. At the festival's size:

| symptom | cause |
| --- | --- |
| 15% of `festival-large`'s segments had three copies within 15 s | one 5% share for hand-over, repair and downloads; the control budget refused offers and receipts; a fetch and a sync for each layer |
| a full pole took 20.7 h to repair | a custodian treated a running feed's repair as a backlog, and offered 8 segments in 16 s |
| a card with 1 s syncs took under half of one feed | a fetch slot stayed taken until its layer was synced |
| `old-video-crowd` had 0.72 good sessions | every pole flooded a search for each clip: 2.1 million forwarded queries |
| all copies stood within 100 m of the camera | poles are ranked by route cost |

Every figure below is one run on seed 1, on a shared machine. The changes were measured in groups, because a run of these scenarios takes 4 to 20 minutes of CPU.

## What was kept

Offers and receipts already take one byte for a consecutive segment, and the ledger's entry for each segment is what earlier releases read. The wrong guess was that both had to be replaced.
The limit was the flow control around them: windows, slots and intervals. Ranges are used where a pole speaks of its whole store, in advertisements and distant copies.
No stored format changed, so a rollback needs no migration.

## Hand-over

Three changes, measured together: a share of its own in the forwarder, a share of its own for datagrams, and one fetch and one write for a segment.

| scenario | all layers within 15 s | viewers' kbit/s | good sessions |
| --- | --- | --- | --- |
| `custody-backlog`, first 200 s, before | 0.40 (base layers 0.88) | 932 | 0.9996 |
| after | 0.99 (base layers 1.0) | 994 | 1.0 |
| `clip-import`, before | 0.57, with the import | 2,034 | 1.0 |
| after | 0.71, with the import | 1,986 | 1.0 |

These later runs include overhearing, and the first two were stopped early. They count segments that were published at least 15 s before the end:

| scenario | feeds | clips |
| --- | --- | --- |
| `custody-backlog`, to about 495 s of 900 | 1.0 of 1,917 | 1.0 of 160 |
| `festival-large`, to about 96 s of 120 | 0.97 of 656 | 0.17 of 1,192 |
| `clip-import` | 1.0 of 542 | 0.27 of 300 |

`custody-backlog` later ran to its end, with 1.0 for all layers. `festival-large` as a whole had 0.45, and has 0.98 since [clips ignore pauses](handover-beside-a-crowd.md).
With that change, on seed 2001, `custody-backlog` has 1.0 to its end, the feeds of `clip-import` have 540 of 540, and `old-video-crowd` has 0.999 good sessions.

On `custody-backlog` the picture rose. The old hand-over replaced poles whose receipts the budget had refused, and 604 surplus copies were made and released; now none is.

| tried | result | now |
| --- | --- | --- |
| priority on every link | `AdmissionAndDampingPreventLayerHerding` (36 Mbit/s, 40% loss) had 9 swings where at most 1 is allowed. Three copies of two feeds do not fit that channel at all | only on routes whose airtime three copies fill to at most 25% |
| one fetch for a clip's segment too | the first pole's top layer used up a publisher that died early, before the other poles had the base layer | a clip's base layers go first |
| whole segments into a nearly full store | a few segments took the room of all base layers | the last 16 MiB are filled by layer |

## Repair

A custodian offers 128 segments at a time, and its interval follows the size of the offer without the factor of four. It no longer sends all base layers ahead, because those are not paced.

| | before | after |
| --- | --- | --- |
| `repair-full-pole`: 36,000 segments, from the fault to the last copy | 20.7 h | 9.7 min |
| real daemons, 400 segments of 795 kB, on a model of a card with 15 MB/s and 50 ms syncs | 2.3 MB/s, 3.1 syncs a segment | 5.1 MB/s, 0.46 syncs a segment |

The aim was 7.5 MB/s. SQLite writes each byte twice, to its log and to the database, so this store's limit on that card is 7.4 MB/s, and the card was busy for 87% of the run.
The wrong conclusion was that going further needs video in files of its own, which an earlier release could not read after a rollback. But the source's card was busy for only 45% of the time.

**Two poles share a repair.** A stream with more than 128 segments to repair goes to the nearest pole from its newest end, and to the second nearest from its oldest end. They meet where their speeds put them,
and each holds one range, so advertisements stay exact. `bench/custody/repair_rate.py`, 800 segments of 795 kB, every pole on the model card, on three shared cores:

| | MB/s | the new holders' cards are busy | the source's | 28.6 GB would take |
| --- | --- | --- | --- | --- |
| db3282f8, two runs | 5.6, 5.5 | 90% | 45% | 86 min |
| two poles, one run | 11.2 | 94% each | 86% | 43 min |

`repair-full-pole` (seed 2001, read by `bench/custody/copy_times.py`) has its last copy 5.8 min after the fault. The source's card is now the limit, so a third pole would gain at most 16%.

| not chosen | why |
| --- | --- |
| larger transactions | Not built. They cannot pass 7.4 MB/s, and a hand-over's write would wait behind them |
| SQLite's rollback journal, which writes a new page once | Not built. Its commits lock out the event loop's reads |
| alternate clips between the poles too | An advertisement joins one publisher's consecutive clips into a range, so each pole would claim the other's. Short clips still go to one pole, at 5.6 MB/s |
| a second pole of up to twice the cost | On a chain that admits a pole two hops away. The limit is 7/4 |

A first measurement gave 6.9 MB/s. The benchmark had killed the pole before the custodians had confirmed their last 115 segments to each other, so those were repaired 45 s before the rest, and the gap was timed too.

**At a peak.** `custody-backlog` for 300 s, with a custodian of the main stage killed at 170 s (seed 1): hand-over stayed at 1.0 and good sessions at 0.9997. Repair began after the loss timeout of 60 s,
and in the remaining 70 s moved the top layer of 70 of the 145 sampled segments that the pole had held, about two segments a second of all 313.

## Slow cards

`bench/custody/slow_card.py`: two feeds for 120 s, and every sync of every pole takes 1 s.

| version | whole and acknowledged | poles with copies | syncs for a segment |
| --- | --- | --- | --- |
| before | 0 of 122 | 3 | no whole segment in 115 syncs |
| slots are free before the sync | 90 of 121 | 5 | 0.9 to 1.3 |
| and receipts report the disk's delay | 114 of 121 | 3 | 0.93 |

A checkpoint takes about five syncs, during which a pole signs nothing, so the publisher took it for silent. An empty receipt to show liveness was rejected: it would also hide a disk that has stalled for good.
Custodians still make and release some surplus copies on such cards, probably when their first confirmation meets a checkpoint, before any receipt has told them the delay.

## Where old video is

| option | why not |
| --- | --- |
| a directory record for each copy | 30,000 signed records that change with each repair |
| an index pole for each origin | 400 poles times 8 origins times 20 hops is six times the frames of flooding 24 advertisements, and a first viewer waits for the round trip |
| remembering search answers for longer | the first viewer at each pole still floods |

| `old-video-crowd` | good sessions | forwarded queries | backbone control airtime |
| --- | --- | --- | --- |
| before | 0.72 | 2,091,857 | 167 s |
| advertisements; each pole takes the nearest holder | 0.81 | 0 | 44 s |
| all poles take the same holder for a stream, on a tree (measured together with overhearing) | 0.97 | | 48 s |

The aim was 0.98, and the site has 0.97 with its publishers present. The guess was that the rest is base layers that fill the backbone. But the busiest channels stood at 0.83, and the failures came while the crowd arrived,
not at the peak: slow starts, and stalls before the second segment. Each new viewer's pole fetched two segments ahead of a page that itself asks up to 8 s ahead.

| `old-video-crowd`, seed 1 | good sessions | stalls | slow starts |
| --- | --- | --- | --- |
| two segments are prefetched | 0.962 | 41 | 52 |
| one | 0.989 | 2 | 26 |
| none | 0.997 | 1 | 8 |
| none, and a page is sent 4 s ahead in place of 8 | 0.989 | 12 | 16 |

The prefetch exists so that enhancement layers arrive in time, so it now stops only while a recording has just its base layer. That gives 0.997 on seed 1, and 0.995 on each of the unseen seeds 1001 and 1002.

**A lone viewer.** Eight viewers of different old clips stood among 1,600 live viewers of ten feeds on 14 by 14 poles. A lone viewer bids 1 for a whole path, against prices that crowds set.

| a clip's bid for its first enhancement layer | lone viewers, kbit/s | live viewers within 70 m | ratio | the site's mean |
| --- | --- | --- | --- | --- |
| as it is, seeds 1 and 2 | 561, 402 | 1,389, 1,535 | 0.40, 0.26 | 1,300, 1,261 |
| 8 times, seed 1 | 788 | 1,400 | 0.56 | 1,318 |
| 64 times, seed 1 | 848 | 1,352 | 0.63 | 1,292 |

The factor of 8 meets the aim of one half there, and was not kept, because it applies to every replay. With 190 replay viewers on that site it raised them only from 330 to 360 kbit/s, and live viewers went from 1,054 to 1,079 on one seed
and from 1,110 to 913 on another. It needs runs of `festival-full`, or a bid that falls with the number of clips on a channel.

A second attempt (commit 96686fd6, `LV1=8`) raised only the bids under 8, so that a clip's crowd gains nothing. The site is its `bench/custody/lone.toml`, with the clips' publishers killed at 38 s.

| | as it is | bids under 8 are raised |
| --- | --- | --- |
| eight lone viewers' share of the picture of live viewers within 70 m, seeds 1 to 3 | 0.44, 0.53, 0.54 | 0.58, 0.66, 0.69 |
| those of the 24 with about the base layer alone (under 400 kbit/s) | 15 | 1 |
| `festival-full`, live viewers' kbit/s, seeds 1 to 3 | 1,017, 1,007, 1,021 | 1,015, 982, 995 |
| 190 replay viewers among 1,600 live ones, seed 1: replay and live kbit/s | 570 and 1,359 | 452 and 1,228 |
| `festival-long-tail`, seed 1: good sessions and kbit/s (the first from db3282f8) | 0.959, 337 | 0.956, 330 |

It was not kept. It meets the aim while such viewers are few, and costs live viewers 2 to 10% when they are many, with no gain for the clips. A bid that falls with the number of clips on a channel
needs that number in the neighbours' airtime reports, and was not built.

A first version also advertised partial copies, and viewers then stayed with a holder of two layers. Only whole copies are advertised.

## The distant copy

It could have been a fourth entry in the ledgers. It would then count as one of three, could not be evicted for new video, and would be probed and audited across the site. It is a retained segment instead, marked in the table of
released copies, so that no release takes it into custody at its start.

On an idle grid of 14 by 14 poles 50 m apart, three cameras' 195 segments all got one, 215 to 332 m from the nearest custodian, within 45 s of the first fetch. That took 117 ms of airtime for a segment, summed over the
hops, against 51 ms for its first three copies. Fetches paused twice on that idle site, for a reason that was not traced.

In `bench/custody/hour-after-peak.toml` (seed 2001), all 300 segments of a peak of 200 s had one fourth copy 1.9 min after it, and no fifth within the hour. The sampled ones stood 254 to 428 m from their farthest custodian,
so no disc of 100 m radius holds all four, and each took 83 ms of airtime. A peak of hours was not simulated.

`bench/custody/power_loss.py` dropped the unsynced writes of the new custodian and then of all poles during a repair, and of the distant pole and then of the custodians during a distant copy. Each of the four copies then served all 400 segments alone, intact.

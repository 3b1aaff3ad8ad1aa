# The picture of nodes: filling the DTIM beacons

With nodes, festival-full had 699 kbps against a target of 1,100. All runs here use `--client node`. *Before* is d30e06f, and *after* is cb0c6dd.

## What set the layer count

A trace of each fetch and allocation showed that on main-stage the ceiling of an access broadcast limited 76% of the viewers, and the backbone 14%.
Beacons carry 1,211 frames a second, or 12.9 Mbit/s of video before redundancy. A crowded pole delivered about 4 Mbit/s, on a channel that was 0.3 to 0.4 busy.

| waste | cause |
| --- | --- |
| beacons 0.6 to 0.7 full | the dead band of [layer-herding.md](layer-herding.md), which is meant for a channel that other senders disturb. This was our regression |
| 1.5 symbols a packet for 10 viewers, and 2.0 for 100 | the redundancy's floor and its fixed target ignored the idle unicast time |
| up to 490 broadcast frames a second that no flow had been granted | unicasts of small feeds were merged, although the controller had kept them out of the beacons, and so counted twice |
| a replay at three layers on idle beacons | its first three segments were taken for its steady demand, and the raise delay outlasted the clip |

## Designs

The small stage has 12 poles, 8 feeds and 400 viewers on two of the poles, for 80 s. Each row includes the kept rows above it. One seed moves by about 150 kbps between similar builds,
so two seeds do not separate the lower rows.

| small stage | kbps, seeds 1 and 2 | switches a minute |
| --- | --- | --- |
| before | 1,047, 1,069 | 0.7, 0.7 |
| add up to 0.84, keep up to 0.94, drop at once above 1.05 | 952, 1,325 | 6.0, 0.9 |
| that, and 6 phones may lack a block, not 2 | 1,263, 1,178 | 1.3, 3.7 |
| that, and 12 phones | 1,041, 1,214 | 8.0, 7.9 |
| add up to 0.8, keep up to 0.9, drop at once above 0.94 (kept); 5 phones | 1,236, 1,575 | 1.5, 0.9 |
| a base layer spread over 1.2 s, not 0.6 s | 1,273, 1,292 | 0.8, 1.4 |
| * the number of phones follows the cost of a repair (kept) | 1,138, 1,501 | 1.0, 1.6 |
| * a backlog cancels top layers that would be late (kept) | 1,282, 1,499 | 0.9, 1.3 |
| ed17140 | 1,144, 1,421 | 0.3, 0.6 |

The rows marked * also had the longer base span, and phones that always request four layers.

Fuller beacons alone made things worse. An arrival storm left a backlog, which made every later layer late: 420 kbps of admitted video missed its deadline.
With 12 phones, repairs saturated the unicast queue. Cancelling late layers cut the missed video from 46 to 9 kbps. It must need a real backlog, or it turns a layer
that is late for a few viewers into a dip for all.

| 350 viewers tap one replay, on 15 poles | kbps, seeds 1 and 2 |
| --- | --- |
| before | 1,218, 1,529 |
| the above, no merging against the grant, and a clip's demand averaged over 8 s | 2,104, 1,944 |
| and a backlog in deadline order | 2,445, 2,444 |

| two hidden poles on one channel, 24 seeds | kbps | switches | seeds with over one swing |
| --- | --- | --- | --- |
| before | 668 | 3.4 | 0 |
| full beacons on every channel (ed17140) | 737 | 4.8 | 6 |
| only on an unshared channel (kept) | 749 | 2.8 | 2 |

On front-row, the arrival storm pauses enhancement layers for a few seconds, which removed them for 30 s. Without pauses in the beacons' utilization, its first 40 s
rose from 599, 914 and 899 kbps to 1,140, 914 and 1,163.

## Steadiness

Mean switches a minute by cause, on twelve generated sites and two seeds of layer-herding:

| | all | access ceiling | upstream ceiling | missed layer | a ceiling below that of the pole's other viewers | roaming |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1.45 | 0.13 | 0.41 | 0.28 | 0.30 | 0.33 |
| full beacons | 1.60 | 0.04 | 0.50 | 0.38 | 0.27 | 0.41 |
| and phones always request four layers (not kept) | 2.03 | 0.05 | 0.80 | 0.58 | 0.18 | 0.41 |

Of 851 misses by phones that did not roam, the layer had reached the pole under 0.5 s before the deadline, late or never in 592. Most of what remains is therefore the backbone's.
In 210 the pole had held the layer for over 2 s; we did not find why.

On single-radio, phones took ceilings from the notices of every pole that they heard. They now use only their own pole's.
A lag of 4.2 s in place of 3.4 s left the median of twelve runs at 2.1 switches, and would miss the target for the median live delay.

## Result

Single runs, not alternated. The figures before for seed 711 are those of docs/benchmarks.md at dca6a58. A dagger marks a run of ed17140.

| scenario | seed | kbps: before | after | switches and swings: before | after |
| --- | --- | --- | --- | --- | --- |
| festival-full | 711 before, 1 after | 699 | 846† | 0.8, 0 | 0.9, 0 |
| main-stage | 1 | 778 | 1,019 | 1.2, 0 | 1.2, 0 |
| front-row | 711 | 605 | 1,242 | 1.1, 1 | 0.4, 0 |
| replay-storm | 711 before, 1 after | 1,649 | 1,997† | 2.5, 2 | 2.5, 4 |
| festival-1000 | 711 | 2,094 | 2,218 | 1.5, 2 | 1.4, 1 |
| grandstand | 711 | 888 | 810 | 3.3, 2 | 3.1, 2 |
| basic-drivers | 711 | 1,089 | 1,188 | 3.1, 1 | 1.4, 0 |
| layer-herding | 711 | 1,593 | 1,584 | 2.5, 4 | 2.1, 2 |
| jammed-bridge | 711 | 866 | 905 | 1.3, 0 | 1.6, 2 |
| single-radio | 711 | 667 | 636 | 8.3, 1 | 5.6, 1 |
| single-radio | 1 to 4 | 593 to 650 | 736 to 843 | 2.3 to 6.1, 0 | 1.0 to 2.9, 0 |
| 16 unseen generated sites: geometric mean, median, sites with over one swing | 6031 to 6046 | 943 | 994 | 1.96, 2 | 1.75, 3 |

Site 6036, which has a jam and killed poles, fell from 0.995 to 0.917 good sessions. On six other seeds its mean rose from 0.90 to 0.94, but its swings from 5 to 17 in all.
`custody_ack_ratio.all` on festival-full is 0.91; we have no figure with nodes from before. On the 16 sites it went from 0.49 to 0.48.

festival-full with four 72 Mbit/s access channels (seed 1, ed17140) still has one `base_priority` violation with nodes, and 8 with half nodes. They were not traced.

| test at ed17140 | failing seeds of 1 to 20 |
| --- | --- |
| `AtLeast180PlayHoweverManyAsk` | 9, with 170 to 179 playing |
| `ACrowdOutbidsALoneViewerOfAnotherFeed` | 7. In six the lone viewer keeps three layers; in traces of that site, both feeds then fit at three and the crowd's fourth is not granted |
| `GetsHighQualityOnAnIdleSite` | 5 |
| `AdmissionAndDampingPreventLayerHerding` | 3 |
| `HiddenPolesInPowerSaveServeOneCrowd`; `SpareCapacityTest` on the longer path | 1 each |
| `SpareCapacityTest` beside a hidden flow | 0 |

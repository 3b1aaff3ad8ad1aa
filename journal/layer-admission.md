# Admitting enhancement layers

With admission off, festival-1000 has 0.45 to 0.50 good sessions and 35% of its frames collide. Figures are
single runs of its first 100 s unless they name another scenario.

## A price that integrates congestion: failed

Each face raised a price while its busy ratio was above a target, and paid the highest price within two hops.
It reached 836 kbps at a target of 45% and 1,212 at 65%, with 6 to 7 layer switches a minute. The whole site
swung with a period of about 35 s. A storm of joins wound the price up so far that front-row stayed at the base
layer for the rest of the run (367 kbps) on a channel that was one third busy. The last commit with it is the
parent of "Admit layers against shared demand curves instead of a price".

## Shared demand curves: replaced

A pole knows what its flows cost, so it need not discover that by feedback. Summing the neighbours' curves
gives a threshold at once and has no integrator. The first version gave 1,268 kbps, and 1,488 on front-row.
Commit 8c4e039 has the last version, with the constants that this section names.

| variation | result |
| --- | --- |
| Count layers that are wanted but not admitted | They displaced admitted layers and were then refused themselves. Only used layers count now |
| Keep layers up to 95% / 115% / 130% / 140% of the neighbourhood's sum, with other changes | 1,156 / 1,273 / 1,441 / 1,572 kbps; good sessions 0.992 at the last |
| Viewer exponent 0.7 / 1 | 1,556 / 1,640, the latter with a `base_priority` violation; we use 0.85 |
| Add layers up to 80% and tolerate 750 ms of base delay | 1,449 against 1,394, but a reduced festival-full fell from 1.000 to 0.965 good |
| A receiver holds its ceiling for 40-80 s, not 12-24 s | 3.4 against 5.8 switches a minute at the same bitrate; it costs bitrate after layer-herding's jam, so we use 25-50 s |
| Pause neighbours when a pole waits long for a base layer | Fired constantly: 640 kbps. Limited to frozen players, it changed nothing. Removed |
| Leave slow start four times faster when lightly loaded | 1,213 against 1,447 on one seed, and layer-herding 592. Removed |

## The cold start was the cause of most bad sessions

We spent long on steady-state tuning before sorting bad sessions by start time. On festival-full, nearly all
began in the first 4 s, when eight trees form and every request misses. Starting the budget at 55% was not
enough, because a pole learns its neighbours' demand a second late. Admitting no new layer for 3 s took a
reduced festival-full from 0.988 to 1.000 good, and its 99th percentile of startup from 1.8 s to 0.7 s. It costs
about 7% of the bitrate in these short runs.

## Custody's share

A fixed tenth for each sender took 37 s of 120 s on single-radio, where the backlog can never clear. A small
share left a 20 s clip unacknowledged after 15 s. So the share starts at 25% and decays while the backlog stands.

Letting that decay apply to poles on an idle backbone made acknowledged layers miss their 10 s deadline on 8 of 1,000
random sites, so there it applies only to publishers.

## Bids against a price curve: chosen

The demand curves left 4 to 6 layer switches a minute and 503 kbps on festival-full. Two bounds showed where to look:
a tenfold faster access radio changed nothing (1,449 against 1,377 kbps), and a tenfold faster backbone gave 2,555.
With admission off, the backbone delivered only 24% more frames. So the airtime was being spent on the wrong layers.
Each hop judged only its own link, so one viewer eight hops out got as much as one viewer one hop out. Worse, viewer
counts were averaged over 8 s at each hop and restarted at 1 after each change of parent.

"Festival" below is the first 90 to 100 s of festival-1000. "Reduced" is festival-full for 64 to 75 s with 15 to 30% of its crowds.

| step | festival: kbps, switches a minute | reduced | backbone frames on the festival |
| --- | --- | --- | --- |
| demand curves | 1,377, 3.7 | 620, 4.2 | 9.8 M |
| bids against one fixed price, chosen for each scenario | 1,410, 3.9 | 631, 2.9 | 7.4 M |
| a price that integrates the busy ratio | 1,252, 4.9 | 627, 4.5 | 9.5 M |
| price = viewers x load^2, keeping at a quarter of it | 1,689, 3.3, but 0.95 good | collapses in a 10 s ramp | 10.6 M |
| a steep price for keeping, and a surcharge while the audience grows | 1,592, 2.5 | 804, 3.8 | 8.2 M |
| one exponential curve; a pause only for a base layer that is nearly due | 1,547, 1.9 | 830, 2.1 | 7.9 M |

The integrator swung again, as in our first attempt. Scaling by the viewers is what lets one memoryless curve serve 590
and 10,000 of them. Pausing enhancement layers for any base layer that had waited 550 ms caused a third of all switches.

| further change, by itself | result |
| --- | --- |
| Prefer parents with many viewers | festival +3%; reduced, no change |
| Count a clip's later viewers | reduced 881 to 923 kbps, but the worst feed fell from 577 to 415 |
| Charge by rate^1.5 in place of rate | worst feed 570 to 639, mean 801 to 789; we use 1.35 |
| Bid viewers^0.8 | favours lone walkers, who are expensive: festival-full 652 / 383 (mean / worst feed). Removed |
| Equalise feeds within each pole instead | festival-full, seed 2: 786 / 390 before; 756 / 510 after, in an 84 s run |
| Count a neighbourhood's base airtime twice above 18% | starved the main stage of festival-full; it now applies to single hops |
| Apply a lower ceiling to requests already made | layer-herding had no swing on 6 of 8 seeds, against 0 of 6 |
| Let only phones' losses, not a join burst's queue, imply a hidden pole | front-row 2,118 to 2,605 |
| Raise the dense loads from 51 / 82% to 56 / 84% | under 3% more bitrate, and several times the late segments |

A test written for the design's main claim failed: a lone viewer kept 1,500 kbps while a later crowd stayed at 750.
The crowd's layer was too large to add, so the load never rose and nobody was displaced. Hence the price floor from
refused layers.

## Open

layer-herding now steps cleanly from 1,500 to 750 kbps and back, but its first 8 to 12 s are at lower layers. Perfect
steps would average 1,245 kbps, so the target of 1,200 leaves room for only about 6 s of that. A shorter cold start
(2 s) let both cameras add layers at once: 1,129 against 1,159 kbps, with more swings.

# Control traffic on dense sites

On long-range, control traffic took 563 s of airtime and nobody played. One budget ended that collapse, but left 0.89 good sessions and
4-5 custody violations, while base layers alone had 0.999. Figures are single runs on seeds 1-3; "cut" means the first 80 s. The cuts ran on a
prototype of the layer controller that keeps layers longer.

## What filled the channel

| design, on the cut | good sessions | kbps |
| --- | --- | --- |
| budget alone | 0.68 | 260 |
| pauses in a low class | 0.56 | 258 |
| transfers stop near saturation | 0.69 | 275 |
| no saturation penalty, and the price multiplied by density | 0.77 | 298 |
| no enhancement layers at all | 1.00 | 295 |
| the price counts unreported viewers, and transfers shrink with density | 0.966 | 311 |
| also fewer transfers, and 28 neighbours (kept, with 32) | 0.996 | 340 |
| 40 neighbours and slower retries | 0.989 | 372 |

Poles at the edge see a 40% busy channel while they saturate the centre, and a crowd's first viewers took all layers at a price near 0. A wrong guess
was that custody transfers were the cause. 450 kbps was not reached: base layers alone keep the centre about 78% busy, and it saturates at 93%.

## Starvation inside the budget

When the cameras stopped, 143,000 seqno requests starved the retractions that would have ended them. Requests now cost as much as a flood and get a unicast
answer, and retractions keep their copies at any density. A dead publisher is then retracted in about 15 s.

With strict priorities, pauses starved the directory. A quota for each class fixed that, and raised control airtime on long-range from 9% to 11%.
Charging quotas for all contenders starved records again (0.978). Viewers of festival-full who had played within 10 s:

| | restart | jam | partition |
| --- | --- | --- | --- |
| strict priorities | 0.985 | 0.984 | 0.906 |
| quotas | 0.987 | 0.997 | 0.988 |
| also publishers' routes before poles' (kept) | 0.984 | 0.999 | 0.988 |

In the first restart run, 140 of the 241 who were not playing had been refused for congestion.

## Recovery after all poles restart

On seed 1 only 0.900 had played within 10 s. A trace showed the backbone carrying the five segments of each feed that pages had missed, which the gateway
fetched and only then skipped. Skipping first took the 90th percentile from 10 s to 4.8 s, and the share to 0.986. All the rest had been refused at the main stage,
because no pole remembered an admission. On main-stage:

| design | restart | partition |
| --- | --- | --- |
| skipping first | 0.957 | 0.971 |
| a pole believes playing pages for its first 7 s (kept) | 0.994 | |
| a refused phone is disassociated whenever any neighbour has room | 0.956 | 0.969 |
| a viewer that was playing retries at the roaming load, once responses are on time | | 0.966 |

After a partition the four central poles stay at a load of 1.03 for over 10 s, beside neighbours at 0.7. The likely reason is that phones avoid for 60 s the poles that turned
them away while the survivors were full.

With these changes, the hubs and the price of shared-channel.md, and other work on the last hop, festival-full had:

| played within 10 s | restart | jam | partition |
| --- | --- | --- | --- |
| before, seed 1 | 0.900 | 0.998 | 0.983 |
| before, seed 501 | | 0.997 | |
| after, seed 1 | | 0.994 | |
| after, seed 501 | 0.998 | 0.978 | 0.989 |

The late viewers after the jam were not refused, and nearly all played in the eleventh second. The cause is not known: a build with the same skip, hubs and price,
but a fixed charge for retries and without the latest changes to the last hop and to layer control, had 0.997 on seed 501.

## Longer hops and broadcasts

`bench/backbone_reach.py` computes ideal base-layer trees on long-range. One broadcast costs 9.8 unicasts, so it was not built.

| links used | tree links | unicast, s/s | with broadcasts, s/s |
| --- | --- | --- | --- |
| up to 90 m | 685 | 0.874 | 0.874 |
| 16 neighbours | 478 | 0.610 | 0.606 |
| all | 409 | 0.522 | 0.518 |

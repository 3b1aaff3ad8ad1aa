# Admission and steering

## Problem

At the main stage four poles were full while the next ring was three-quarters idle. The gateway had its own capacity estimate and six load
thresholds, beside the forwarder's. `Cell` replaces both admission paths with one load and one function. Figures are from seed 1.

## Steering

Phones diffuse: each chance to move one is taken with a probability proportional to the difference in load. A pole knows no positions, so it weighs
neighbours by the phones that it has seen move there.

| step | main-stage | front-row |
| --- | --- | --- |
| the reference, 91a0309 (seed 301) | 0.132 | 0.033 |
| [the channel](page-channel.md), 802.11v requests, reports of departures | 0.949 | 0.055 |
| the page's files in the response queue | | 0.48 |
| disassociating phones that ignore a request, and those that join a full pole | | 0.81 |
| 4,096 connections, since departed pages leave theirs open; moving starved phones | 0.989 | 0.990 |

- We first moved a phone whose transfer had lasted 0.9 s. Traces then showed that move in most bad sessions: the transfer would usually have ended, and
  the move cost more than the buffer held. At 1.5 s, 50 s of front-row went from 0.942 to 0.983, and grandstand from 0.973 to 0.990. Without any
  such move, harsh-radio falls from 0.79 to 0.45.
- With a retune of 2 s, a playing phone that a second pole turns away always freezes. Letting it in up to a load of 1.06, not 0.92, took 56 s of
  reluctant-phones from 0.953 to 0.968.
- A lower limit for new viewers while responses were late refused viewers for whom there was room, since every burst of arrivals is briefly late.
  Without it layer-herding went from 0.86 to 0.91.

## Phones that ignore requests

On reluctant-phones a move takes 2 s, so a second one soon after the first always freezes. Traces showed two sources of churn: phones return to
the central poles when their 60 s of avoidance end, and a phone that is disassociated blindly lands on another full pole, which turns it away.

| reluctant-phones | seeds 1 and 2 |
| --- | --- |
| before | 0.941, 0.914 |
| turning playing phones away only above 1.2 | 0.864, 0.802 |
| renewing a phone's stay with an 802.11v request that names its own pole | 0.931, 0.909 |
| disassociating only above 0.95 | 0.932, 0.929 |
| comparing with the load of the phone's previous pole, known from reports | 0.955, 0.954 |
| also disassociating those phones four times as readily | 0.970, 0.970 |
| also one threshold of 1.06 at association, not 0.92 for idle phones (kept) | 0.977, 0.979 |
| no threshold at association | 0.979, 0.972 |

Other seeds still collapsed. One pole stayed at a load of 1.05, just below the limit for shedding, for 40 s. Its viewers' buffers drained until none could
afford a move, and then 200 froze together. Seed 4 had 0.891. Shedding at 0.98 gave 0.929, but cut layer-herding's `admitted_good_ratio` from 0.97 to 0.95, since its burst of
arrivals is late too. Declaring lateness 0.4 s earlier gave 0.871 or 0.927, depending on the limit for roams. So the limits now fall only after 8 s of lateness.

Seed 602 still had 0.925, and 0.982 with base layers alone. One pole stayed at 1.05 for 50 s beside neighbours at 0.8: no buffer reached 3.4 s, so it moved nobody, and its
lateness was intermittent. A phone is now selected for disassociation whatever its buffer, and is served first until it can afford the move.

| reluctant-phones | seed 602 | seeds 1, 2 and 4 |
| --- | --- | --- |
| before | 0.925 | 0.969, 0.969, 0.967 |
| planned moves alone (kept) | 0.968 | 0.971, 0.970, 0.970 |

With the changes under "Starvation during a pause" too, seed 602 has 0.958, and seeds 5 to 7 have a mean of 0.967 against 0.968. So only the collapse gains. About half of the
remaining bad sessions are late starts, mostly taps during a retune of 2 s.

## Hidden poles

harsh-radio has three channels, so poles on one channel stand 71 m apart and just fail to hear each other. With base layers alone it had 0.989
good sessions, and with all layers 0.79: each pole filled 70% of the time, and phones between them starved. Neither pole's busy time or goodput showed it.
The share of transfers over 0.9 s did not either (3.3% against 4.0%). The count of phones moved for a transfer of 1.5 s did: about 300, against
5 to 50 on other sites. Each such phone, if it showed any sign of life, now raises the price of the pole's own enhancement layers.

| 80 s of harsh-radio | good | kbps |
| --- | --- | --- |
| no room for hidden poles | 0.83 | 796 |
| a step of 0.2 for each starved phone, at most 2 | 0.92 | 658 |
| a step of 0.5, at most 3, with the base layer alone below 2.5 s of buffer | 0.975 to 0.988 | 655 |

On narrow-channels base layers alone keep hidden poles busy. No design reached the `admitted_good_ratio` of 0.97 that we wanted:

| 56 s of narrow-channels | good | admitted good |
| --- | --- | --- |
| the measured load (kept) | 0.571 | 0.686 |
| base layers alone | 0.580 | 0.679 |
| the load counted 1.6 times, as if neighbours' loads were added | 0.494 | 0.672 |
| the same, twice | 0.479 | 0.697 |
| no steering, which otherwise sends phones towards hidden poles | 0.608 | 0.736 |
| no steering, and the load counted 2.2 times | 0.496 | 0.786 |

Fewer viewers hardly help, because all poles receive a feed's segment at the same moment and then send in bursts that overlap. In the last row most bad
admitted sessions are nodes', whose broadcasts have no RTS/CTS and who are never moved.

The damage is in three pairs of poles, 79 to 84 m apart. There 45% of the pole's unicasts collide, against 10% elsewhere, and the nodes' requests for repair
take a quarter of the channel. Nodes at the other poles are 98% good. Later designs, on a commit whose starting point was lower:

| 56 s of narrow-channels | good | admitted good |
| --- | --- | --- |
| before | 0.538 | 0.633 |
| no moves of any kind | 0.617 | 0.747 |
| that, with turns of 205, 307 or 410 ms between the poles of a pair, on a perfect common clock | 0.56 to 0.57 | 0.70 to 0.71 |
| that, with no turns, and six times the load wherever a neighbour has the same channel | 0.622 | 0.877 |
| the same with base layers alone | 0.700 | 0.944 |
| no browsers at all, but one for each pole | 0.455 | 0.947 |
| reporting a higher load while phones starve, so that none are sent there | 0.623 | 0.740 |
| adding the neighbours' load on the same channel, in proportion to the starvation | 0.663 | 0.832 |
| adding twice that load, by the cube of the starvation | 0.667 | 0.839 |
| three times, leaving out what the neighbour has itself added | 0.679 | 0.818 |

- Turns ("Prototype turns between hidden poles on one channel") schedule only the poles. The collisions stayed at 44%, because the phones of both cells go on
  transmitting, and the longer waits made nodes ask more often.
- Every rule that acts without evidence harms sites whose backbone reaches distant poles on the same channel. With a backbone range of 170 m, 60 s of main-stage
  fell from 0.995 to 0.968 with the linear rule, and has 0.991 with the cube. Reporting starvation with no neighbour on the channel took main-stage to 0.81.
- While neighbours counted each other's additions, the loads fed back, and harsh-radio refused viewers at a third of its capacity (0.963 to 0.998 on four seeds).
  Now it has 0.987 to 1.000 on six. Pricing enhancement layers by the number of neighbours on the channel, before any phone starves, changed nothing.
- The evidence takes a few seconds, in which a pole admits 40 browsers where 20 fit. Those, and the nodes beside them, are most of what remains.

## Starvation during a pause

We expected enhancement layers to explain narrow-channels' 0.477, since its control run had 0.635. Those were different seeds: seed 603 has 0.523 with base layers alone.
A trace of the loads showed two other faults.

- A pole counted its neighbour's *current* load. When the neighbour shed viewers, the pole went from 3 browsers to 24 within 3 s, and its phones starved again.
- On harsh-radio, phones starved behind four layers. That added 0.75 to a load of 0.28, so the pole disassociated playing viewers without ever pausing those layers.

| narrow-channels, seed 603; all but the first row relay pauses for a second hop | good | admitted good | harsh-radio, mean of seeds 1 to 5 and 603 |
| --- | --- | --- | --- |
| before | 0.477 | 0.617 | 0.993 |
| planned moves | 0.485 | 0.621 | |
| A: the neighbour's potential load | 0.612 | 0.792 | 0.994, 597 kbps |
| B: a starved phone pauses the channel, and counts only during a pause | | | 0.995, 528 kbps |
| C: no move to a full neighbour | 0.548 | 0.692 | |
| C, and a slow phone stays if the neighbours are full | 0.464 | 0.597 | |
| A and B, with a linear weight in place of the cube | 0.636 | 0.822 | 0.998, 534 kbps |
| that and C | 0.678 | 0.872 | |
| that, but playing viewers ignore the neighbour's load | 0.525 | 0.670 | |
| C, and a cell with nodes always has the full weight | 0.698 | 0.891 | |

The last row acts without evidence, which had harmed long backbones, so we dropped it. The kept design is A, B and C with the linear weight, and nodes ignore the neighbour's load.

| narrow-channels, mean of seeds 601 to 603 | good | admitted good |
| --- | --- | --- |
| before | 0.557 | 0.694 |
| that design | 0.710 | 0.873 |
| without the second hop | 0.675 | 0.829 |
| without C for idle pages | 0.673 | 0.830 |
| without C for playing ones | 0.713 | 0.876 |
| five times the neighbour's load | 0.681 | 0.832 |
| the neighbours add at most 1.1 | 0.701 | 0.865 |
| no forced move while any neighbour is above 1.25 | 0.705 | 0.864 |
| that design, with [the moves after an outage](control-budget.md) | 0.644 | 0.789 |
| and a pole that hidden poles leave no browser has no outage (kept) | 0.684 | 0.839 |
| and its pause lasts for as long (kept) | 0.705 | 0.860 |

One seed varies by about 0.04 between nearly equal designs. "Prototype admission and steering rules for shared channels" has the variants.
With a backbone range of 170 m and two backbone channels, 70 s of main-stage went from 0.946 and 455 kbps to 0.992 and 418 on seed 1, before the last three rows.

Most admitted sessions that still fail are browsers that roam, or are disassociated as slow, onto a pole that refuses them.

With the last row, `base_priority` was still violated: 5 times on seed 601 and once on seed 3, and not on 602, 603 or 4. Before, seed 603 had 61 and seed 1 had 2, of six seeds. Each of the two
is a single drop, 6 s after the first tap. On seed 601, two poles 92 m apart were 82 to 86% busy with enhancement layers, and the pause came about 1 s before the drop. A pole's own
traffic stays below the 90% that triggers a pause; a lower limit on shared channels is untried.

After the merge with "Pass a pause across a saturated area, and renew it less often" and the commits around it, seeds 601 to 603 have 0.648, 0.706 and 0.642, and 0.81 admitted good. We did not
isolate the cause of that fall. Seeds 1, 3 and 4 have 0.759, 0.710 and 0.595, against 0.583, 0.637 and 0.541 at first. None of the six has a violation, which may be only a change of timing.

## Moves that only raise the picture

Two generated sites with six channels failed with all layers and passed with one. Nearly every bad session was a phone that had been sent from a
pole at a load of 0.55 to a farther one, where it heard a pole 90 to 110 m from that one, which was filling its channel with enhancement layers. Those poles are
not backbone neighbours, so neither knows of the other.

| good sessions | site 48, seeds 1 and 2 | site 64 | reluctant-phones, seed 3 |
| --- | --- | --- | --- |
| steering from a load of 0.5; the first three starved phones ignored | 0.974, 0.986 | 0.963, 0.961 | |
| a lightly loaded pole with a starved phone reports a load of 0.7 | 0.980, 0.990 | 0.970, 0.967 | |
| every starved phone counts | 0.983, 0.992 | 0.953, 0.937 | 0.957 |
| that, and steering from 0.7 | 0.997, 0.997 | 0.988, 0.996 | 0.881 |
| that, but idle pages from 0.5 (kept) | 0.990, 0.997 | 0.982, 0.973 | 0.963 |

Counting every starved phone costs these sites about 9% of their picture. Where moves are slow, idle pages must move early, since later they are playing.

## A pole that is exactly full

layer-herding puts 200 browsers on each of two poles within 2 s. A pole's measured capacity is 205 to 215 once everyone plays, but about 170 while phones
connect and fetch their first segments, so a tenth are refused for a few seconds. On seed 601 the steady capacity is only 196 to 210, so the crowd takes 95 to 102% of it.

## Open

On seeds 601 to 603, which have since been used for tuning, reluctant-phones has 0.962 to 0.979, narrow-channels 0.642 to 0.706, and layer-herding 0.883 to 0.935. Of 100 fresh sites, 88 reach 0.99, and the ten worst all have
a killed, jammed or lossy pole. Most of those pass with base layers alone, so the next work is in the backbone's reaction to a fault, not in steering.

[Spreading a crowd](crowd-spreading.md) later lowered the thresholds for requests to 0.12.

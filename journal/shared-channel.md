# The picture on a site that is one channel

long-range had 310 kbps against a target of 450, and control traffic took 10.6% at the busiest pole. It now has 360 to 390 kbps, and **450 was not
reached with 0.99 good sessions**. Figures are single runs with browsers, on seed 1 unless stated. "Cut" means the first 100 s. Two runs of one design
differ by up to 40 kbps.

## Where the airtime went

Shares of the run's time within the busiest pole's interference range. They exceed 1, because hidden senders overlap.

| | base layers | enhancement layers | requests | control | kbps |
| --- | --- | --- | --- | --- | --- |
| before | 0.789 | 0.046 | 0.129 | 0.106 | 310 |
| now | 0.728 | 0.106 | 0.117 | 0.097 | 390 |

Of the base layers' airtime, 62% is frames that arrive, 19% preambles, handshakes and acknowledgements, 12% lost frames and 8% failed handshakes. The live feeds have
about 480 tree links, half of which end at a leaf. Base layers alone keep the centre about 0.7 busy, and sessions fail from about 0.85. So about 0.2 is left for
enhancement layers, and each 0.1 bought 50 to 90 kbps. The roofline's 900 kbps counts no collision, request or control traffic.

## What was kept

| change, each on top of the one before | good sessions | kbps |
| --- | --- | --- |
| before | 0.9993 | 310 |
| measured contenders, and hubs | 0.9965 | 335 |
| RTS/CTS above 3,200 bytes, not 500 | 0.9965 | 366 |
| the same without hubs | 0.9922 | 333 |
| with hubs: the busy ratio spreads, a smaller margin for others' load, and retries charged by load | 1.0000 | 390 |

The estimate from the nodes in range said 400 contenders, where the busy time shows about 120. Hubs save 8% of the base layers' airtime. With 6 or 8 hubs in
place of 12, the cut had 338 and 344 kbps against 360.

On open-field these changes raised the picture from about 660 to 780 kbps, and may have cost sessions: seeds 501-503 have 0.9936, 0.9957 and 0.9872, where
the worst of three earlier seeds had 0.9964. Seed 503 had 0.995 on a slightly earlier commit, and 0.994 there with the whole margin, so that is not the cause.

Before the busy ratio spread, the price was 290 at the centre and 22 at the edge. The edge bought layers for lone viewers, whose frames filled the centre, and the main stage's
feed had its second layer on 2 links of 107. Spreading alone gave 307 kbps on the cut, because nobody could pay the centre's price with its margin.

## What failed

| design | good sessions | kbps |
| --- | --- | --- |
| a price a fifteenth as high (cut) | 0.994 | 395 |
| no viewers counted for distant contenders (cut), without and with a lower price | 0.984, 0.735 | 379, 359 |
| a price a third as high, and base layers that wait 60% of their slack before a pause (cut, seeds 1 and 2) | 0.994, 0.981 | 427, 447 |
| the same with 100% | 0.968, 0.956 | 430, 435 |
| that price scaled by density, and 30% of the slack (seeds 1-3) | 0.993, 0.990, 0.995 | 413, 439, 399 |
| the same on open-field, with a somewhat higher price | 0.983 | 725 |
| pauses that are not passed on (cut) | 0.989 | 400 |
| a quarter of the busy ratio's step for each hop (cut) | 0.991 | 331 |
| trees that weigh sharing more and path length less, before the spreading | 0.994 | 336, against 366 |
| trees that ignore measured loss, or square it (base layers' airtime, against 0.652) | | 0.645, 0.669 |

A lower price fills the centre until pauses take a third of its time, and the main crowd then loses what the others gain. Later pauses give that back, and cost sessions.
What is left to try is one request for many segments, which could free up to 0.1, and trees with fewer poles that have one child: 55% of senders do.

A random delay before a handshake or a comparison of ages did not lower their 45% of collisions below 40%. Those come from hidden aggregates, not from the hello that all answer.

## A record that never left its publisher

Charging every unicast for three attempts brought control traffic to 9.4%, and showed two faults. The custody audit took twice as long, with two violations in one of four runs, so the charge now grows
with the busy ratio. And on two of three seeds a clip's record reached no pole for over a minute: the publisher's own budget refused the push, and then the replies to the 48
poles that tried to reconcile. Exempting the broadcast alone left it on one seed, so all its records, replies and summaries are exempt.

# Layer herding

Viewers changed quality three to four times a minute. Two loops acted on each viewer: the airtime controllers on its path, and a receiver
that dropped layers and probed. [docs/design/layer-control.md](../docs/design/layer-control.md) describes the one loop that replaces them.

Figures are single runs on small generated sites with seeds 1 to 18, which were also used for tuning. Good ratios are means, kbps
geometric means, switches a minute medians, and swings totals. The commit "Prototype layer-control variants behind environment variables"
has the forwarder's variants; those of the gateway were not kept.

## Browsers

| twelve sites | good | kbps | switches | swings |
| --- | --- | --- | --- | --- |
| old loop, before the last hop left room for hidden poles | 0.991 | 1,134 | 3.6 | 17 |
| new loop, the same | 0.988 | 1,275 | 2.0 | 7 |
| old loop, with that room and some later changes to admission | 0.997 | 1,022 | 3.3 | 16 |
| new loop, with that room | 0.995 | 1,153 | 2.2 | 8 |
| and segments with enhancement layers as best effort (kept) | 0.995 | 1,099 | 2.2 | 6 |

The target of 1.5 switches is missed. About a third to a half of those that remain are dips of one segment.

We first blamed stalls on responses that were too large for the buffer. In fact nearly every traced stall followed the
disassociation of a phone whose transfer was slow. Each row is one change, before the room for hidden poles:

| seven sites | good | kbps | switches |
| --- | --- | --- | --- |
| new loop | 0.966 | 1,101 | 2.1 |
| subtract unacknowledged bytes from a response's budget | 0.967 | 1,103 | 2.1 |
| base layers until 2.5 s are buffered | 0.967 | 1,070 | 2.2 |
| pause above a base load of 0.6 | 0.964 | 1,100 | 2.4 |
| access utilization lower by 0.25 | 0.976 | 963 | 1.8 |
| enhancement layers as best effort | 0.971 | 1,040 | 3.3 |

On four of them, a pause for every transfer slower than 0.3 s raised good sessions from 0.977 to 0.994, but gave 750 kbps for 1,216 and 8.9 switches.

## Nodes

The new loop alone gained nothing on twelve sites: 3.6 switches against 3.4. In one run, a clip that was published during a jam stayed
unknown for 20 s, which left 0.69 good sessions. The cause was not found, and it did not recur in six later variants.

| six sites, with no receiver loop | kbps | switches | swings |
| --- | --- | --- | --- |
| beacons filled to 0.96 | 1,566 | 3.8 | 10 |
| to 0.91, with more room for a new layer | 1,635 | 2.8 | 2 |
| to 0.81, and an immediate drop above 0.96 (kept, as 0.8) | 1,577 | 2.4 | 2 |
| to 0.76 | 1,481 | 2.4 | 3 |

Removing the receiver's loop changed nothing for browsers: 1,098 against 1,096 kbps on eight sites.

## What limited the picture

A trace gave, for each segment sent to a browser, the stage that set its layer count. On twelve small generated sites (seeds 101 to 130) it was the
access radio's ceiling for 57% of segments and the backbone's for 26%. Access radios dropped layers while only 0.5 to 0.65 busy. The precautions against
hidden poles applied to every pole, and fades and departures starved enough phones to double the cost of TCP on channels that no other pole used.

Single runs on ten of those sites. The share is that of the half-busy roofline.

| design | good | kbps | share | switches |
| --- | --- | --- | --- | --- |
| before | 0.9985 | 867 | 0.55 | 1.75 |
| no cost for starved phones | 0.9990 | 943 | 0.60 | 1.96 |
| and enhancement layers as video, which raises saturated goodput by a third | 0.9969 | 1,050 | 0.67 | 1.98 |
| and a response counts as at most 0.12 of the window, not 0.25 | 0.9922 | 1,028 | 0.65 | 1.99 |
| or as at most 0.4 | 0.9987 | 1,034 | 0.66 | 1.55 |
| and cached layers down to 1.5 s of buffer, and disassociation after 3 s, not 1.5 s | 0.9986 | 1,045 | 0.66 | 1.05 |
| only on an unshared channel, with disassociation after 1.5 s (kept) | 0.9989 | 1,027 | 0.65 | 1.22 |

We expected more concurrent transfers to fill the idle time. They collided instead: with 0.4, the share of four-layer transfers over 1 s is 0.9%, against 2.3 to 2.7%.
On every channel, the sixth row left harsh-radio 0.62 to 0.95 good sessions on four seeds, from 0.987 to 0.998. Hence the test for a shared channel.
The median of the switches moves by about 0.3 between builds that differ in unrelated code.

## More picture costs switches

Each of these raises the backbone's load. None was kept, because the switches were already at their target of 1.5.

| design | ten sites: kbps | share | switches | 80 s of festival-1000: kbps | switches |
| --- | --- | --- | --- | --- | --- |
| defaults | 1,027 | 0.65 | 1.22 | 1,585 | 1.05 |
| `hop_budget` 0.12 | 1,088 | 0.69 | 1.30 | 1,798 | 1.56 |
| `foreign_margin` 0.2 | 1,069 | 0.68 | 1.70 | 1,763 | 1.36 |
| a settled flow's price margin 0.04, not 0.16 | 1,052 | 0.67 | 1.59 | 1,749 | 1.45 |
| `audience_exponent` 0.8 | 1,046 | 0.66 | 1.65 | 1,608 | 1.04 |
| defaults, a later build | 1,046 | 0.66 | 1.51 | | |
| `hop_budget` 0.12, that build | 1,105 | 0.70 | 1.97 | | |
| `hop_budget` 0.06, with the drop under pauses | 1,117 | 0.71 | 1.93 | | |

The added switches are mostly top layers that arrive late. Waiting for them until 1.5 s of buffer, not 2 s, halved those dips but not the total, and left
festival-1000 three stalled sessions. Removing `viewers_per_contender` changed nothing on the twelve sites (810 against 807 kbps).

In 80 s of festival-full without its idle phones (593 kbps), the mean ceiling is about 700 kbps on the backbone and 1,450 on access radios, but each
binds for 43 to 46% of segments: the largest crowds are limited by their poles, and the others by the mesh. With nodes, seven sites gain 9% from `hop_budget` 0.12,
and their switches rise from 1.8 to 2.2.

## Dips behind a full relay queue

`AdmissionAndDampingPreventLayerHerding` has a 36 Mbit/s hop that loses 40%. Where the layers just fit, a fade starts a pause, the queue cannot catch up, and every viewer of a feed
misses the top layer of the same segment. The controller does not see these misses, so only spare room helps.

| a backbone queue is filled to | seeds of 20 with two or more swings |
| --- | --- |
| 0.96 | 4, one of them with 12 swings |
| 0.96, and a new layer needs 0.1 of room, not 0.04 | 2 |
| 0.9, also in the price | 4 |
| 0.8, the target load (kept) | 2 |
| 0.72 | 1 |

Twenty seeds hardly separate these rows. At 0.8, six generated sites lost 0.1% of their picture. What is left to try is lowering a ceiling when its top layer misses a deadline.

## The start of a jam, with nodes

During the jam of jammed-bridge the busy ratio stays at 0.93, below the 0.96 that drops layers at once. Ceilings stayed at three layers for 8 s. The table is for
that site with a fifth of its audience, 58 s long.

| design | seeds below 0.99 good sessions | the worst |
| --- | --- | --- |
| before | 10 of 30 | 0.58 |
| base layers alone | 0 of 15 | 1.00 |
| no drop delay at all | 2 of 15 | 0.92 |
| drop at once above a pause ratio of 0.5 | 5 of 30 | 0.60 |
| above 0.35 (kept) | 4 of 30 | 0.92 |
| above 0.25, which one pause reaches | 3 of 30 | 0.86 |
| above 0.35, and a lag of at least 4 s | 5 of 30 | 0.91 |
| above 0.35, and a lag of at least 4.4 s | 13 of 30 | 0.95 |

At 4.4 s some viewers start beyond the lag at which a node skips a segment.

## A longer lag for nodes: not kept

A lag of at least 4 s in place of 3.4 s, with requests 6 s ahead, ends the dips after one-second jams. With three such jams on the same small site, five seeds had
no swing in place of 7, and 0.8 switches in place of 2.7. Seven generated sites had 1.5 switches in place of 1.8. But 60 s of front-row fell from 1,125 to 724 kbps.
We suspect the older first segments, which each new viewer needs by unicast, and did not check. A lag that grows only after a viewer's start is untried.

| 60 s of front-row with nodes and that lag | kbps | switches |
| --- | --- | --- |
| beacons filled to 0.8 | 724 | 0.7 |
| a settled broadcast needs 0.04 more room, not 0.16 | 777 | 1.1 |
| 0.08 more room, and beacons filled to 0.9 | 1,086 | 1.9 |

## Result

Single runs of e9bd0b5 on the generated sites with seeds 201 to 216, which were not used for tuning. *Before* is 5a57c7e, so the difference includes other changes between the two.

| | sites at 0.99 good | kbps | share of the roofline | switches | sites with over one swing | `custody_ack_ratio.all` |
| --- | --- | --- | --- | --- | --- | --- |
| browsers, before | 15 | 766 | 0.55 | 2.11 | 3 | 0.59 |
| browsers | 16 | 858 | 0.62 | 1.72 | 0 | 0.61 |
| nodes | 16 | 1,195 | not computed | 1.28 | 1 | 0.63 |

| seed 7 | good | kbps | switches | swings |
| --- | --- | --- | --- | --- |
| festival-full | 0.999 | 631 | 0.65 | 1 |
| festival-1000 | 0.999 | 1,744 | 0.71 | 0 |
| replay-storm | 0.992 | 923 | 1.62 | 1 |
| grandstand | 0.997 | 687 | 3.31 | 2 |
| layer-herding, nodes | 1.000 | 1,415 | 2.25 | 4 |
| single-radio, nodes | 1.000 | 686 | 4.89 | 0 |

Browsers miss 1.5 switches, the share of 0.70, and 700, 1,900 and 1,000 kbps on the first three scenarios. No roofline forbids those targets.
The designs above trade one for the other. The four sites with a backbone of 72 or 117 Mbit/s and four or more feeds reach only 0.41 to 0.45 of the roofline.
On a tuning site with eight feeds, base layers alone took 0.66 of the busiest channel, where the roofline's trees allow 947 kbps.
On grandstand, a replay takes live viewers' layers for about 20 s and then returns them, in two or three steps.

# One airtime controller

Commit 95a59ad is the reference: the `field` profile, the real device path and the new `cdn`, with the old forwarder.
8228acb replaced that forwarder. It supersedes [layer-admission.md](layer-admission.md) and [base-distress.md](base-distress.md).
Figures are for seeds 1 to 6. *Short festival* is festival-full without its idle phones, for 70 or 80 s, and
*small festival* is a smaller site of the same density.

Commit bb2f75a has every constant and most losing designs behind environment variables, named in brackets below.

## The first build was worse than we expected

It had prices, a queue limit from measured service times, and a pause when a base layer waited at the sender. It gave
0.19 to 0.83 good sessions on jammed-bridge, 0.49 on harsh-radio, 1,287 kbps on front-row, and 777 kbps with 4.1 layer switches a minute
on the short festival.

| change | scenario | before | after |
| --- | --- | --- | --- |
| RTS/CTS on the access radio too | harsh-radio, good | 0.49 | 0.99 |
| The receiver also pauses its neighbours, since a sender cannot tell that its frames were dropped | jammed-bridge, good | 0.3 to 0.6 | 0.5 to 0.97 |
| Custody shares one budget among neighbours, obeys pauses and uses the background category | the same | 0.5 to 0.97 | 1.0 |
| Redundancy of 1.4 + 0.08 ln(audience) for broadcasts | front-row, kbps | 1,607 | 1,799 |
| A lower target load, and less feedback from pauses into the price | small festival, kbps and switches | 1,062, 4.2 | 1,152, 1.9 |
| Viewers are counted by deterministic sampling, and offered layers keep their room | small festival, kbps | 1,049 | 1,168 |
| Enhancement layers are relayed two blocks at a time | age of the top layer, 90th percentile | 1.98 s | 1.46 s |
| A price barrier below saturation, and no sender pays less than its own price | layer-herding, herd swings | 7 | 1 |
| An access pause reaches only poles on the same channel | harsh-radio, kbps | 750 | 1,064 |

We had assumed that viewers' enhancement layers froze jammed-bridge. Custody did more harm: each sender took its own
share of the channel, so eight senders took eight shares. With custody off, the arena rose from 1,288 to 2,147 kbps.

## Designs that lost

| design | result |
| --- | --- |
| Base layers or control frames in the video category on the backbone (`BASE_VIDEO`, `CONTROL_VIDEO`) | jammed-bridge 0.27 to 0.9; small festival 8% lower. With the short contention window, all retries end within one aggregate of a hidden sender. We demote enhancement layers to background instead |
| Only late base layers as video (`LATE_VIDEO`), or spread over two queues (`TWO_QUEUES`) | no gain |
| A higher priority for an enhancement layer near its deadline | 1,049 against 1,040 kbps: noise |
| RTS/CTS for every frame; faster request retries | no gain |
| Leave some DTIM beacons empty for unicast (`SKIP`) | harsh-radio 0.988 against 0.996 |
| Ignore large shortfalls when adapting redundancy | redundancy fell to 1.2, and harsh-radio to 0.86 |
| Shorter hold and raise delays (`HOLD=3 RAISE=2`); larger bids for clips (`CLIP=8`) | lower bitrates |
| A smaller charge for each hop (`BUDGET=.15`) | short festival 961 against 920 kbps, but 2.6 switches a minute and custody of 0.88 |
| Blend the service time with a model when the backlog is sparse; add the busy ratio's slope to the load | small festival 1,116 and 1,083 against 1,142 kbps |

## Skipping ahead stalled slow sites

To return below 8 s after an outage, a viewer skips segments when its lag exceeds 6 s. On a path that needs 5 s, that
skip caused the next stall, again and again: 25 of 60 sites at a 10% margin had no stall. The limit now grows with the path's
transit time, which gives 45. The old forwarder has 27 in the `field` profile.

The rest are mostly paths with no loss, where raw frames fill 93% of the third of the time that a hop can have. One segment
that meets a hidden sender delays all later ones. Retry timers, the pause's length and the silence timeout moved the count only within
40 to 47, which is noise. Such a path would need a schedule among its hops. [margin-collapse.md](margin-collapse.md) continues this.

## Cold starts were the commonest failure on generated sites

Five of 51 generated sites with nodes missed 0.99. On four, the bad sessions were a feed's first viewers, far from its camera. The site
was idle, so every branch got four layers for three segments at once, and the first base layer lost 100 to 300 ms at each hop. No hop
was late by its own measure, because an urgent request has a lifetime of 3 s. The table is for the first 30 s of eight such sites, with
two seeds each.

| design | bad sessions | kbps / roofline |
| --- | --- | --- |
| before | 370 | 0.60 |
| base layers alone (the control run) | 25 | 0.21 |
| an urgent base layer has 1 s of slack | 217 | 0.61 |
| 0.4 s, and queries for the live edge count too | 147 | 0.58 |
| with that: a new branch's demand counts three times | 90 | 0.44 |
| or: a viewer whose first segment was slow asks for base layers | 131 to 147 | 0.57 to 0.60 |
| or: every new branch has one layer for 2 s | 28 | 0.43 |
| or: a new branch has one layer for 0.7 s, unless the sender has the segment | 50, 69 | 0.62, 0.57 |
| or: a new branch has one layer for up to four segments, by their airtime (kept) | 41 | 0.47 |

Over whole runs of 12 other sites, the last two reach 0.768 and 0.744 of the roofline. Good sessions come first. The commit "Let a feed's
first base layers cross a cold site before its top layers" has the fixed delay.

## More load does not pay

A third of festival-full's audience leaves the median pole 50% busy. The rows marked * also have `max_sender_count` 4 in place of 8.

| setting | kbps on that festival | layer switches a minute | seeds of 12 on which jammed-bridge is below 0.99 |
| --- | --- | --- | --- |
| defaults | 1,196, 1,257 | 1.5 | 1 (0.985) |
| `foreign_margin` 0.5 * | | | 3 (0.85 to 0.91) |
| `foreign_margin` 0.3 * | 1,287, 1,302 | 1.8 | 3 (0.44 to 0.96) |
| `foreign_margin` 0.1 * | 1,341 | 2.9 | |
| `hop_budget` 0.2; 0.08 | 1,261, 1,151; 1,239 | 1.5; 2.3 | |
| `target_load` 0.87 | 1,223, 1,169 | 1.9 | |
| `charge_exponent` 0.6; `audience_exponent` 0.3 | 1,240, 1,132; 1,166, 1,125 | 1.5 | |

Six percent more picture costs the first seconds of a jam, in which frames that are already queued cannot be recalled. The defaults stay.

The start of a jam stays the weak point: in samples of a shortened jammed-bridge, 7 to 33% of seeds fall below 0.99, because a base layer needs over 3 s from a sender that cannot hear the
jammer. Bursts of 6 or 12 frames to such a neighbour (the commit "Prototype short bursts to a neighbour at which most attempts fail") and a doubled
reply timeout changed nothing beyond noise: 2 to 6 of 14 seeds had a stall, against 3.

## Two faults on front-row

- The margin for others' load also ranked a face's own layers, so whichever feeds filled the beacons first kept them. Without it in the
  ranking, seeds 1 to 3 rose from 1,810, 1,391 and 1,719 kbps to 1,810, 1,763 and 1,804.
- With 80 new viewers a second, a pole sent one reply for each aggregate of base layers, dropped its backlog, and phones backed off for
  seconds. In the first 32 s, four seeds had 0.97 to 1.0 good sessions, and all have 1.0 with four replies a turn. A backlog of 200 in place
  of 64 made it worse (0.95 to 0.98).

## Found by random faults

- With 32 pending entries, base layers were refused while deliveries that only awaited top layers held the table's bytes. Those are now
  shed too. About one random site in 600 still has a `base_priority` violation, mostly a single radio with that small table.
- On a single radio, replies to phones that had left never expired, and each cost 49 failed handshakes. A pole's routing messages waited
  behind them for 28 s, and the custody audit failed on 2 of 60 seeds of site 1108. They now expire after 600 ms: 0 of 60.

## Found by the first report

17ec93c was meant to be final. Its figures on seeds 201 to 203 showed no good session on jammed-shortcut, where the old forwarder had 0.95.
The forwarder no longer calls a busy neighbour silent, and the other trigger of a link's penalty, a busy ratio that is smoothed over 10 s, came
far too late. Over seeds 1 to 16:

| the penalty starts | mean good ratio | seconds frozen: median, worst |
| --- | --- | --- |
| as before | 0.06 | 7.1, 19.0 |
| after three seconds with a recent busy ratio over 0.9 | 0.53 | 1.0, 3.8 |
| after one such second | 0.95 | 0.0, 1.1 |
| after one such second while enhancement layers are paused (kept) | 0.79 | 0.3, 2.4 |

The penalty lasts 40 s, so we did not let a burst of our own top layers start it. The independent check also found that a jam on an access radio
[broke promise 5](promise-check.md), which a pause above 90% busy time repairs. The final figures use other seeds and sites.

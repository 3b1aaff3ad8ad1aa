# Pausing enhancement layers for a base layer at risk

Of random sites 1 to 2,500, 11 violated `base_priority`. For each we printed the dropped delivery, and who sent
enhancement frames in each of the four seconds before. In nine the dropping node had not paused at all. Distress was
raised only while a face planned a batch, so it missed blocked faces, receivers in backoff, late data, and requests
that a failover brought 0.1 to 0.6 s before their deadline.

Any change reshuffles the failing seeds, so we counted over two enriched samples, without the custody audit:

- *Slow sites*: the first 800 from seed 3,001 with 3 Mbit/s video and a slow or single radio, about one site in seven.
- *The pool*: about 90 sites that had failed or nearly failed, each with five phases of the admission timer.

A *near miss* is a violation, or a run that would have one had the drop come up to 2 s earlier. Differences of a few
runs are noise.

## What each change gains

Each row adds to the one before. The first is from a slightly earlier commit.

| slow sites | violations | near misses | kbps | stall ratio |
| --- | --- | --- | --- | --- |
| a hop count in hellos (eb630e3) | 21 | 31 | 794 | 0.0768 |
| repeated alerts that carry the end of the pause | 13 | 23 | 794 | 0.0768 |
| three hops in a sparse mesh; control frames for a failing neighbour are deferred | 12 | 20 | 788 | 0.0773 |
| a timer checks the base layers that wait here | 11 | 20 | 783 | 0.0767 |
| and those that have not arrived | 5 | 17 | 778 | 0.0758 |
| any late phone pauses a single radio | 2 | 9 | 731 | 0.0764 |
| but only in the last 1.6 s, at a limited rate; later thresholds in crowds | 1 | 7 | 775 | 0.0766 |

That looked like enough, but the unfiltered seeds 1 to 5,000 still had 6 violations, two of them on access channels.

| pool, 455 runs | violations | near misses | kbps | stall ratio |
| --- | --- | --- | --- | --- |
| 310ccbb, and a saturated cell alerts its neighbours | 18 | 66 | 516 | 0.141 |
| a shorter wait when little time is left, and no slack above 2.2 s on a jammed channel | 10 | 52 | 500 | 0.139 |
| phones that serve peers, and small cells, pause early too | 8 | 47 | 496 | 0.139 |
| no enhancement layers for a pole that acknowledges nothing | 8 | 48 | 499 | 0.137 |
| the same without the rule for jammed channels | 11 | 56 | 499 | 0.140 |

**The stall ratio hardly moves.** Stalls on these sites come from dead poles, partitions and jamming. The pauses make
top layers go first, as promised, and cost the slow sites about 4% of their bitrate; they seldom save the base layer.

Two causes were plain bugs. On site 33, a driver's queue held 86 to 174 frames just after a neighbour was wiped, and
alerts took 2 s to leave it. On site 5897, three publishers each spent 8% of the channel on enhancement layers after
their poles had died.

## Crowds

One threshold of 2.2 s for all sites is too early for a crowd, whose base layers are often that late. A pause there
leaves a backlog, the backlog delays the next base layer, and that raises the next pause.

| | before | early pauses | with the rules for crowds |
| --- | --- | --- | --- |
| single-radio: kbps, switches a minute | 678, 1.7 | 604, 4.5 | 685, 1.6 |
| harsh-radio | 870, 2.2 | 831, 2.8 (each access alert pauses all neighbours) | 851, 2.2 |
| layer-herding | 1,164, 1.7 | 1,152, 2.0 | 1,159, 1.8 |
| cache-pressure | 907, 3.9 | 903, 3.0 | 904, 3.6 |
| festival-1000, first 90 s | 1,661, 2.2 | 1,642, 2.8 (2 s times the busy ratio) | 1,681, 2.3 |
| replay-storm | 1,861, 3.1 | 1,859, 4.3 (the same) | 1,820, 3.3 |

These are means of 4 to 18 tuning seeds, on the commits of the time. Many false alarms on the festival were a new session's
second segment, which has only 1.94 s from the start. Hence the threshold also depends on the wait.

peak-faults is a real trade-off, because a tenth of its poles die at once and base layers do come within 0.1 s of their
deadline. Before, one of three runs had a violation. No run below had one.

| peak-faults, 3 to 6 seeds | good | kbps | switches a minute |
| --- | --- | --- | --- |
| before | 0.996 | 1,930 | 2.1 |
| two hops, longer as the slack shrinks | 0.999 | 1,869 | 3.1 |
| two hops for 0.4 s | 0.998 | 1,896 | 2.9 |
| one hop for 0.4 s | 0.999 | 1,911 | 2.2 |
| chosen: one hop, but all on a channel over 75% busy (with the live start of 604a419) | 0.991 | 1,895 | 2.7 |

One hop everywhere is cheaper, but leaves out half of the interferers in the very case of congestion.

## What failed

| attempt | result |
| --- | --- |
| A threshold of 2.6 s, and pauses of at least 0.8 s | pool: 16 violations against 10, and 3% less bitrate |
| Each node outside a crowd pauses itself above 94% busy | pool: 10 against 11 |
| Unicast alerts where broadcasts are held | No effect: no backbone radio of these sites holds them |
| The neighbour count as the sign of a crowd | single-radio has few neighbours, and so has a festival pole after a failure |
| Any poll without a manifest counts as a late receiver | Viewers of a dead camera took the other feeds of their cell from 2,754 to 978 kbps. The independent check found it |

## A flood of requests from one phone

Serving that phone last protected base layers, but its copies still counted as load. Its cell played 298 to 1,106 kbps,
depending on the kind of request. With a quota of six new segments a second for each phone, it plays 2,247 to 2,672.

## Results

| commit | drop events | seeds | with a violation |
| --- | --- | --- | --- |
| eb630e3 | all | 1 to 2,500 | 11 |
| 66f2ecd | all | 1 to 4,500, with the audit | 3: 1108, 2224, 4081 |
| 183f9a3 | without dead receivers, or refused and suspended broadcasts | 1 to 10,000 | 5: the same three, 5485, 8635 |

The independent check approved those exclusions. They removed none of the three.

Site 1108 then failed in 11 of 30 phases. Its jammed poles had up to 256 frames in their drivers' queues, so their alerts
left seconds late. Limiting the control frames in that queue gave 2 of 30, and changed neither layer-herding nor
single-radio over six seeds. With that limit (4fe3199) and the audit, seed 265 of the first 1,000 fails, and 2 of 3,000
fresh ones. Just before it, at 567036d, none of the first 1,000 or of 5,000 fresh ones did, so a clean sweep of 1,000 is partly luck.

Site 1108 failed again once everything was merged. A camera kept 11 to 18% of a jammed channel for custody, beside a partitioned
pole whose alerts could not reach it. A publisher's share now yields to busy time that no neighbour reports (754b7e0), and that
camera takes under 3%. This removed one cause only: over 100 seeds the site fails 7 times with the change and without it.
Seeds 1 to 1,200 and 3,000 fresh ones then passed. Seed 265 passes only because timing changed; there a phone that loses 89% of its
frames had asked a new pole 0.2 s before its deadline.

## Open

- A pole that restarts or leaves a partition asks for its viewers' overdue segments with under a second left, and nothing
  warned its neighbours (sites 2868, 3805, 4081, 5485). These were 7 of the pool's last 11 violations.
- Alerts follow authenticated links. They miss an interferer with no short path to the sender, and phones neither send
  nor obey them.
- In a crowd the pause comes at most 1.5 s before the deadline, which is not always a whole sample period of the check.

## A later sweep

At d452abd, with mixed clients and the audit, 2 of the fresh seeds 300,001 to 303,000 violate `base_priority`. Before, 3 of 505 slow sites among 11,001 to 14,000 did. The target of none is missed.

| site | the dropped base layer |
| --- | --- |
| 301038, 12671 | crossed a partition, and so did the pause that would have stopped the enhancement layers on the other side |
| 301852 | went to a phone that lost 87% of its frames, on a channel that was at most 65% busy |
| 12465, 13284 | was ready only 0.45 and 0.27 s before its deadline |

An earlier pause for a live segment that is merely overdue might cover 13284. We did not build it: viewers of a dead camera would again pause every feed along its tree.

Seed 300361 failed its **custody** audit. A pole found a holder with one layer, and then a nearby copy with more. The holder's layer count still limited the request to the copy, so three fetches of 10 s asked only for the layer that they had.

On festival-full with four 72 Mbit/s channels, a cell now pauses enhancement layers before it refuses a node. With seed 41, nodes have no violation and half nodes 25, against 39 and 211 on an earlier commit and seed.
The 25 come from five drops, of which four were beside a pole on the same channel that is no backbone neighbour. Relaying the congested channel one more hop is untried.

## Earlier pauses, tried again

We traced three violations on sites 400252 and 301852. Each base layer was for a phone on a single radio, during a fault that gave some phones over 80% loss. The channel was under 70% busy, and the layer waited for 0.6 to 1.5 s.
A pause starts too late to clear one of the check's whole seconds, or does not reach the senders two hops away.

| seeds 1 to 24 of both sites | runs of 48 with a violation |
| --- | --- |
| 1cce79a | 6 |
| with [the saturation delay](bug-timeouts-collapse-jammed-site.md) and the other changes of that day | 11, and 10 once small sites had no delay |
| and a base layer is late after 10% of its time, not 30% | 7 |
| and a pause grows three times as fast | 6 |

These counts are within noise of each other, so neither change was kept. The other four sites of the sweep above had no violation in five seeds each.

[A later trigger](bug-lossy-phones-get-late-pause.md) halved the violations on these two sites.

## The check's blind spot

`base_priority` compares enhancement frames and overhead with 10% of the whole channel, of which a jam takes most. We tried 10% of the airtime that the mesh itself sends.
On the site of `top_layers_freeze_jammed_chain.py`, seeds 301 to 312 had 0.53 good sessions with four layers and 0.92 with one, and that check still flagged no run. It flagged none of six on jammed-landing either. It was not kept.
The thresholds are not the main gap: seed 303 stalls for 28% of the time with no `base_layer_dropped` event at all, and the check examines only such events.

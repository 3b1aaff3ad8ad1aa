# Collapse near capacity

**Problem.** In the `field` profile, 105 of 150 generated sites with 10% spare capacity (`bench/spare_capacity.py`, seeds 1 to 150)
had no stall, and 12 *collapsed*: some viewer was frozen for over 30% of the time. The target is 95% and none.

**Result.** 107 have no stall, which is no change, and one collapses. The mean of the sites' p99 stall ratios fell from 0.067 to 0.021.
Equivalent code differs by about 3 sites in the first count. The target is missed.

## Where the airtime went

We logged every backbone transmission on 19 failing sites. Their backlog grew by 0.06 to 0.3 s for each segment: a deficit of 3 to 15%.

| use | share of the base symbols' airtime |
| --- | --- |
| duplicate base symbols | 0.6 to 4.7% |
| requests, statuses, hellos, airtime reports and custody messages | 0.7% at 24 Mbit/s, 4 to 5% at 2 Mbit/s |
| collisions of base symbols, on links with no loss | 2 to 5% |
| symbol headers and frames below the MTU, against raw frames (computed) | 2% |
| enhancement layers | at most 0.15% |

A deficit of 10% should freeze a viewer for 10% of the time. The player turned it into 50 to 100%.

## Kept

Commit 5e79cf4. Each row turns one change off, on the 150 sites.

| off | no stall | collapsed | mean stall ratio |
| --- | --- | --- | --- |
| nothing | 107 | 1 | 0.021 |
| a viewer keeps a backlog that is still arriving | 107 | 7 | 0.040 |
| a pole cancels an unacknowledged request when its data is complete | 103 | 5 | 0.032 |
| the source waits two burst times after each base layer | 107 | 1 | 0.025 |
| phones get a long burst as it arrives | 105 | 1 | 0.021 |

- At a lag of 12.7 s a viewer skipped to the live edge. The new segments queued behind the abandoned ones, arrived as late, and were
  abandoned in turn. With the base rate of `scenarios/margin/chain.toml` raised to 3,000 kbps, the p99 stall ratio fell from 0.66-1.0 to
  0.11-0.14 over eight seeds. The cost is delay: on a slow path that stays overloaded, the lag can reach 30 s.
- A repair request that has failed a few times has a long backoff, which hardly advances while the parent is sending. It arrived after the
  burst, when the parent had erased the delivery, and fetched most of the layer again. The cancellation follows it in the same queue.
  Duplicates on six sites fell from 3.2-4.7% to 0.5-2.4%.
- The source's wait is a small gain. On the 48 hardest sites with three seeds each, the mean stall ratio is 0.054 with it and 0.064 without.
- The last change is within noise. It removes a wait that protected no backbone hop.

## Not kept

Commit d3c5467 has these behind the environment variables in brackets. Counts are of 120 sites, of which 84 had no stall before, unless stated.

| design | result |
| --- | --- |
| Paced cut-through, tried again because of RTS/CTS (`CUT`) | 27 to 34 of 60, against 43. Once a queue forms, the first two hops starve the third |
| The wait between bursts at every hop and with no cap (`GAP=1.95 PERIOD=9`) | 78 to 81. It cures chains with no loss, but a starved hop at a crossing cannot catch up. With no cap it would also throttle a path of two hops |
| No repeat of a request that is still in the driver, of a later segment's, or of a paused layer's; earlier requests (`INQ`, `OLDEST`, `HOLD`, `TSLOW`, `ESLOW`, `LEAD`, `WIN`) | 81 to 85, and a higher mean stall ratio |
| Pass on a burst once its last packet has come (`ENDCUT`) | 82 |
| All viewers skip every fourth segment while far behind (`SKIP`) | hardest sites: 12 to 18 of 144 collapsed, against 3 with no skipping. Skipped video counts as frozen, and custody still fetches it over the first three hops |
| Control unicasts as video (`CV=2`); young base layers or the source's as background (`BGAGE`, `SRCBG`) | 87 to 89 against 85; the first hurts jammed-bridge |
| No urgent airtime reports, or a quarter as many (`NOURGENT`) | within noise |
| A lag of up to 8 s; RTS/CTS for every frame | 38 and 42 of 60, against 43 |

## What is left

In a scratch copy of the radio model, control frames took no airtime and were never lost. No reported figure uses it. Even then, with base layers
alone, only 99 of 120 sites had no stall, so less control traffic cannot reach the target.

- Most of the remaining sites have two flows that cross or oppose each other. The calibration measures each flow at 1.1 times the rate while the other
  sends its base rate, whether or not that arrives, so both together may have little or no margin. The hop that hears both flows gets
  the least. That needs a schedule among hops that cannot hear each other.
- On site 83 the route moved to the lossy pole after 35 s without a stall, just after that pole had requested a new sequence number. We suspect that
  the detour's pole ceased to be a successor until its own update arrived, but did not confirm it.
- A starved flow can still go 6 s without a segment, skip, and collapse: 4 of 144 runs on the hardest sites.

## Found on the way

The final custody audit failed on layer-herding, jammed-bridge and grandstand. With no route to the origin, a pole tried each phone that had offered
the segment, 450 ms for each absent one, until the deadline, and never searched for a custodian. A neighbour that was asked for its phones' copy
did the same. Commit c18ac64 starts uploads for only a quarter of the deadline, unless a search has failed.

## Browsers, with all flows calibrated at once

Seeds 1 to 96, which were used for tuning, one run each. The target of 114 of 120 is missed, and no fresh seeds were run.

| design | no stall | collapsed | mean p99 stall ratio | mean `good_session_ratio` |
| --- | --- | --- | --- | --- |
| nodes | 88 | 1 | 0.012 | 0.565 |
| browsers, before | 56 | 7 | 0.071 | 0.754 |
| the same with no routing penalty for saturation (`NOSAT`, `NOOVER`) | 56 | 5 | 0.049 | 0.753 |
| the same with each hop waiting two measured burst times (`MODE=2 GAP=2`) | 53 | 5 | 0.064 | 0.754 |
| pages start by a node's `LiveStart`, and the pole prefetches at each request | 84 | 5 | 0.036 | 0.511 |
| the same, but every viewer behind a slow path waits up to 3.8 s | 83 | 4 | 0.035 | 0.400 |
| **kept:** the wait ends before a delay of 8 s, and a page keeps an arriving backlog | 80 | 3 | 0.030 | 0.702 |
| that with no routing penalty for saturation | 81 | 2 | 0.020 | 0.716 |
| that with each hop waiting | 75 | 3 | 0.021 | 0.681 |

"Prototype paced bursts, longer lags and stable routes near capacity" has the variables in brackets. The kept design also lets a slow path's first
viewer wait for the second segment; that was not measured on these sites.

We expected crossing flows to be the problem, but most stalls came right after a page's first segment. The wait at each hop, which needs no
synchronised clocks, changed the crossing sites with no stall from 12 to 11 of 16. The kept design costs good sessions, since a start after 2 s is not good.

The three collapses are all `longer-path` sites. On site 23 the tree takes the lossy pole, because noisy loss estimates score it 5% lower.

## Traces of single stalls

We printed each segment's age at each hop, and then every transmission around a late one. Four causes were plain faults. Counts are sites with no stall among seeds 1 to 48, with browsers, which had 38 before.

| cause | change | gain |
| --- | --- | --- |
| The manifest leads a burst, so it is the frame that failed handshakes drop. The request for it came after the delivery had ended, and fetched the whole layer again | a request for the manifest alone | 43 with, 40 without |
| A stream that filled its path made it cost up to 1,000 times as much, and moved to links with 60% loss | no saturation penalty where base layers take 30%; a damped load factor on slow links | eight `longer-path` sites, both clients: 2 collapses before, none after |
| Later viewers chose a lag of 5.8 s on paths that took 6 s, and nodes skipped a segment when the path was briefly fast | a lag of 1.5 s above the transit time, which the viewer keeps | the reserve: mean stall ratio 0.0037 to 0.0023. Keeping the lag, nodes: 17 to 19 of the 21 hardest sites |
| Enhancement layers took 19 s of airtime beside a hidden flow that no pause could reach | base layers above 30% count twice in the load | site 21 on one commit; slow-backbone lost about 4% of its bitrate with all four changes |

Pages also started with other segments than nodes did: a thumbnail's request made the path count as carrying the feed, and the pole's clock for the feed stopped 4 s after its newest segment.
The fix cured the sites on which we had traced it, but others then failed: seeds 1 to 96 had 84 with no stall before and after. Equivalent code differs by about 3.

| not kept | runs with no stall |
| --- | --- |
| Backpressure: a pole requests a segment only while it has no earlier one, or at most one, to pass on | 34 and 34 of 42 runs, against 33 to 36, on the 21 hardest sites |
| Three variants of an earlier repair of a partial base layer | 31, 34 and 33 of 42, against 33, on the 21 hardest sites |
| Viewers whose session is already not good use the whole startup allowance | 64 of 72 with it, and 33 sites started after 4 s; 65 without |

**Fresh sites.** On seeds 4001 to 4120, browsers have 103 with no stall and 3 collapses, and nodes 106 and 2. The target of 114 and none is missed. We looked at five of these
sites after a first run with nodes (104 and 2), and changed nothing because of them.

14 of the browsers' 17 failures, and all collapses, are among the 21 sites with no random loss, mostly with several feeds on one chain. Their calibration has no slack from a worst window.
In order, hop 4 overlaps hop 1 and the chain gains 0.1 s on each segment. Once a burst is late, the first two hops keep their rate, hop 3 gets what is left, and the order does not return.
That needs a schedule among hops. Paced cut-through, a wait at each hop and backpressure have all failed to provide one.

**The calibration, checked** against the definition by someone who did not write it. All flows run at once on the run's own seed and radio. Every rate that it returns has passed the test, so the margin is
at least 10%, and only a better pace could make a site easier than it claims. Three simplifications remain: windows start on whole seconds, all flows share one pace, and base custody adds no bytes because every path has
three poles. The script had run only nodes, and now takes `--client`. A coarse bisection halved its time, and moved the rates of three sites by at most 1.1%.

## A schedule at the first pole

A burst that crosses a chain alone leaves 4 to 5% spare. The order is lost where cameras enter together, and when a first viewer or a thumbnail fetches an older segment.
We tuned on the 48 sites with no random loss among seeds 1 to 300, with browsers. Equivalent code differs by about 3.
"Prototype hop schedules for paths near capacity" has the variables; it was rebased, and not built again.

| design | no stall | collapsed | mean p99 stall ratio |
| --- | --- | --- | --- |
| before | 29 | 9 | 0.126 |
| every hop waits between bursts, across all feeds (`GAP`) | 28 | 3 | 0.033 |
| the first pole requests one burst at a time (`PULL`) | 36 | 1 | 0.024 |
| that, with playback before custody (`VF`) | 36 | 0 | 0.015 |
| `PULL` and `GAP` | 31 | 0 | 0.008 |
| 2 s more lag (`RES`), alone | 30 | 7 | 0.106 |
| `PULL`, and a prefetch window that grows with the transit time | 36 | 8 | 0.099 |
| `PULL`, and a prefetch of all published segments (`PRE`) | 35 | 2 | 0.042 |
| `PULL`, and fewer repeated requests (`NOREP`) | 39 | 1 | 0.023 |
| `PULL`, and no thumbnail over a slow path (`THUMB`) | 34 | 0 | 0.010 |
| `PULL`, `NOREP` and `THUMB` | 32 | 1 | 0.024 |
| all together | 37 | 2 | 0.026 |
| **kept:** `IngressSchedule`, before its loss condition | 34 | 1 | 0.035 |

With nodes it took those sites from 28 to 44. The larger window failed because requests expired in transit.

On seeds 5001 to 5120 the schedule removed all 5 collapses, but the sites with no stall fell from 104 to 102: under random loss a burst outlasts its slot. A limit of 10% failed attempts
turned the schedule off exactly while bursts collided. 30 successes in a row also occur at 10% loss, and failed `OverloadedChainFreezesViewersOnlyForItsDeficit`. It now needs half a burst of successes.

| seeds 5121 to 5240: no stall, collapsed, mean ratio | browsers | nodes |
| --- | --- | --- |
| d30e06f | 107, 1, 0.0090 | 112, 0, 0.0060 |
| b200927, which has other changes too | 113, 0, 0.0022 | 109, 1, 0.0046 |

The target is missed, and this sample is easier than the earlier two. Most remaining stalls are between flows that enter at different poles. At 2 Mbit/s, even an orderly chain can take over 2 s for each segment.

## Two feeds at one pole

Site 77131 has two feeds on one lossless chain, and a stall ratio of 0.11. We printed each burst's start and end at every hop. A burst takes 0.23 s at each hop, and four hops block one another, so it needs 0.94 s of its slot of 0.96 s.
The order is lost in the first second with viewers: hops 3 to 6 take twice as long, probably beside a first viewer's older segment from a custodian, which no schedule covers. The first pole goes on sending one burst in each slot.
Hops 4 and 5 then take up to 1.3 s, up to a third of a burst is sent twice, and the order never returns. The collisions also turn the schedule off for a part of the time.

| seeds 1 to 6 | stall ratio | runs with no stall |
| --- | --- | --- |
| as it is | 0.106 | 0 |
| the schedule stays on despite failed attempts | 0.072 | 0 |
| and its period is 1.97 s | 0.056 | 1 |

Neither was kept: they end no stall, and the first is known to harm lossy paths. The first pole would have to learn when a burst has left its fourth hop. Its own busy time cannot tell it, since that is near 1 in an orderly chain too.

## A fresh sample

`bench/spare_capacity.py --skip-audit --first-seed 5121 --count 120` at b200927, on sites that nothing was tuned on. Cells count the sites with no stall. No run had a violation.
The sample has few sites with no loss, so another can score about 10 lower.

| sites | count | browsers | nodes |
| --- | --- | --- | --- |
| a chain | 20 | 20 | 19 |
| beside a hidden flow | 20 | 18 | 17 |
| only a longer path has room | 20 | 20 | 19 |
| 2 to 4 feeds on one chain | 20 | 19 | 18 |
| two feeds in opposite directions | 20 | 19 | 19 |
| two feeds that cross | 20 | 17 | 17 |
| **all** | 120 | 113 | 109 |
| those with random loss | 111 | 107 | 103 |
| those with none | 9 | 6 | 6 |

| of all 120 sites | browsers | nodes |
| --- | --- | --- |
| a viewer was frozen for over 30% of the time | 0 | 1 |
| a viewer took over 4 s to start | 16 | 3 |

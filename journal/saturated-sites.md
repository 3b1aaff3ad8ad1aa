# Generated sites that fail only with all layers

**Problem.** 88 of the generated sites 6001 to 6100 reached 0.99 good sessions, and 89 of 6101 to 6200. Most of the others passed with base layers
alone. All had a backbone that was over 90% busy when sessions went bad: during a jam, after a pole's death, or as the audience arrived.

**Method.** The *hard set* is the 15 sites 6001, 6005, 6008, 6021, 6023, 6036, 6037, 6039, 6045, 6046, 6050, 6077, 6085, 6086 and 6100, each with its
own seed and seeds 1 and 2. One late segment can spoil a quarter of a run's sessions, so the mean is mostly noise. *Bad* below is the geometric mean of
(bad sessions per thousand + 2), less 2. Equivalent builds differ by about 3 in it, and by 4 in the runs that reach 0.99.
We traced each late base layer hop by hop: its requests, its entry into each driver's queue and its arrival.

## What the traces showed

| site | cause | change |
| --- | --- | --- |
| 6001 | A burst sat for 0.9 s in an otherwise empty queue. After failed handshakes its backoff was 1,023 slots, and enhancement frames from many hops away took each idle gap after a few slots. | A pause shrinks at each hop by the idle share of 1 s, not by 0.4 s. |
| 6021 | Within 2 s of a jam, control airtime rose from 5% to 19%, and the site stayed collapsed. Every late pole announced its pause ten times a second. | A continuing pause is renewed at half of its length. |
| 6036 | Two bursts for a pole that had been dead for 4 s blocked a bridge's queue for 1.4 s each. | Frames for a silent pole use the video category. |
| 6001, 6046 | A replay's second segment was requested only after the first had taken 2.1 s, and took 2.7 s. | Prefetch after 0.5 s of waiting. The page holds a replay until its second segment. |
| 6085 | A feed's first viewer waited 0.95 s for the live edge, and then for the segment. | The pole fetches the segment that an earlier edge predicts. |
| 6077, 6086 | Pages started 8.0 to 8.5 s behind. An age omits the time in drivers' queues, so poles took segments for up to 1.2 s newer than they were. | A late sample moves the estimate by an eighth. A page that would start too late waits for the next segment. |
| 6100 | Some poles learned of a replay after 47 s. The control budget was empty, and seqno requests had used the quota that records shared. | Records have a quota of their own. |
| 6141 | A record's two broadcasts did not cross the site, and its unicast repeats have no quota. It took 11.5 s. | Three broadcasts. |
| a slow chain | Each request carries its own bid, so a top layer went after its successor's and missed its deadline. | A flow's segments keep their order: 10 to 5 herd swings in 24 seeds. |

## What each gains

| hard set, 45 runs | reach 0.99 | bad | sessions that stalled | kbps |
| --- | --- | --- | --- | --- |
| before | 13 | 24.3 | 1,025 | 544 |
| prototype of the first six rows, and the three ideas marked † below | 25 | 9.2 | 141 | 542 |
| without the longer reach of pauses | 19 | 14.3 | 661 | 545 |
| without the video category for silent poles | 22 | 12.3 | 937 | 543 |
| without the early prefetch | 25 | 10.9 | 850 | 542 |
| without the hold of a replay | 21 | 10.9 | 404 | 542 |
| without the predicted segment | 20 | 11.7 | 378 | 544 |
| without the filter of publication times | 21 | 14.5 | 441 | 543 |
| the first seven rows as kept | 22 | 10.5 | 789 | 550 |

The prototype's row was a lucky draw: most single removals are within the noise of each other, and only their sum is clear.

## What failed

| attempt | result |
| --- | --- |
| All base layers and control frames as video | Starts on sites with no fault improved, but heavy sites collapsed: bad 18.9 to 41.8. Windows of 15 slots are too few for 60 senders. |
| Only urgent and late base layers as video | 18.9 to 25.8. In an overload, all are late. |
| Each pole pauses itself above 85% busy | 18.9 to 18.2 |
| Pauses shrink by 0.12 s at every hop | 18.9 to 12.4, but peak-faults had 8 herd swings in place of 1 |
| Pauses shrink less where there are many contenders | 17.7. The count does not show where the channel is full. |
| The pole withholds a replay's first segment until it has the second | In a replay storm the access radio then idles for 1.4 s: 161 late starts on 6023 |
| † While no successor answers, use a neighbour whose offered path avoids the silent poles | 9.1 without it. It helped only 6036, and gives up loop freedom. |
| † One silence fails over every request to that neighbour | 9.1 without it |
| † Replays' urgent base layers go before live ones | 10.9 without it |
| A lag of 4 s for nodes | No fewer herd swings, and more late starts |

## Open

- A replay that is published within a second of a jam's start (6001) can take 3 to 4 s to its first picture, while routes change around the jam.
- Three neighbouring poles that die together (6036) were found one after another, at over 1 s each. [failure-detection.md](failure-detection.md) continues this.
- On 6021 the jam and the base layers together need all of the channel, and about one run in three still collapses.
- Steadiness paid for the longer pauses. On cache-pressure, seeds 701 to 703, herd swings rose from 4, 2 and 1 to 6, 5 and 1, and to 9, 6 and 3 once access channels' pauses reached two hops.

## The control budget

With these changes, control traffic took 9.6, 10.05 and 9.5% of the busiest pole's channel on long-range, seeds 701 to 703, against a limit of 10%.
A `control_share` of 3.2% in place of 3.5% gives 9.5, 9.3 and 9.5%.

## Two fault sites

Sites 549 and 1108 of `bench/fault_sweep.py` then failed their tests. We ran each twelve times, with its jam starting 0 to 0.11 s later.

| failed runs of 12 | 549, custody | 1108, `base_priority` |
| --- | --- | --- |
| before this work (d5c727b) | 2 | 0 |
| dca6a58 | 1 | 1 |
| a pole that acknowledges frames is not silent | 0 | 1 |
| and pauses are renewed after a third of their length (not kept) | 2 | 3 |
| instead, transfers yield to busy time that no transfer explains | 1 | 0 |

The fourth row passed both tests by chance. On 1108, a camera with no viewers nearby gave custody 28% of a channel that was 82% busy, beside a jammed pole
whose reports could not get out. The timeout on 549 is not explained, and its rate has not measurably changed; the test's own timing passes.

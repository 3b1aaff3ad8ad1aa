# The airtime of the last hop to browsers

## A sharp fall of a cell's rate

Real daemons serve 20 pages each through `tc tbf`, which falls from 74 Mbit/s. A trace showed that the capacity estimate fell only to 28 Mbit/s, and then rose to
60 during the overload: goodput was measured only while responses waited, and slow responses leave the window after 1 s.

Cells are mean frozen seconds of a page. Each row is one run, with two cells at 11 Mbit/s, and adds to the row above.

| design | to 11 Mbit/s | to 8 Mbit/s |
| --- | --- | --- |
| before | 8.4, 8.4 | 9.4 |
| three responses in flight also count as saturation | 6.3, 6.0 | 6.5 |
| a response's budget uses the recent rate, less the bytes in flight | 1.9, 1.8 | 3.9 |
| the recent rate lasts between bursts, and a late transfer is reset | 0.2, 0.1 | 0.4 |
| slack and the controller's cost follow the measurement too (kept) | under 0.1 in each 10 s | 0.2 |

No page froze at 11 Mbit/s in the last run, and one of 40 for 0.5 s in the run before it. Base layers alone never froze.
The cost is an uneven picture. About 35 s after a fall to 25 Mbit/s, 36% of segments have one layer and the rest three or four, where all had two or three.
We suspect that the ceilings fall too far and their hysteresis keeps them there, and did not check.

## Where a base layer's airtime goes

On layer-herding with base layers alone (seed 1), a segment took 9.85 ms of the channel.

| use | ms | transmissions |
| --- | --- | --- |
| delivered data | 4.43 | 6.0 |
| lost or collided data | 0.83 | |
| its preambles and handshakes | 0.80 | |
| failed handshakes | 0.87 | 8.6 |
| TCP acknowledgements and page messages | 1.14 | 9.3 |
| wake-ups and move requests | 0.39 | 4.5 |
| backoff and idle time | 1.37 | |

Each design below is one run of seed 1 with 270 browsers at each pole. All but the first row have no steering.

| design | goodput, Mbit/s |
| --- | --- |
| before | 60.4 |
| no steering; no phone there is in range of a second pole | 62.9 |
| no best effort; twice as much | 57.7; 61.5 |
| best effort and background in place of video and best effort | 52.0 |
| a third queue, background, with a tenth of the window (kept) | 64.2 |
| a window of 100 or 180 ms | 63.3; 64.3 |
| an RTS threshold of 4,000 or 20,000 bytes | 61.8; 64.2 |
| two segments for each wake-up while there is slack | 64.5, against 63.5 |
| as a bound for that: half the viewers, at twice the rate | 71.1 |

We expected pairs to gain 13%, but a full pole seldom has the slack for them. "Prototype last-hop variants behind environment variables" has these variants.

## layer-herding

Capacity was the smaller fault. The estimate fell to 51 Mbit/s while sessions started, so a tenth were refused. Admitting them collapsed the pole, because
every page pinged between two segments. Means of seeds 1 to 8, for 70 s, with no steering and slow transfers of 3 s:

| design | good sessions |
| --- | --- |
| before | 0.900 |
| the background queue | 0.921 |
| admission up to a load of 1.3 | 0.875 |
| that, and no early ping while segments arrive regularly | 0.976 |
| that, and the background queue | 0.992 |
| the usual admission, that ping rule and queue, and 3 or 5 ms discounted for each start | 0.983; 0.989 |

The whole scenario has 0.995 to 1.000 on seeds 41 to 46, and had 0.902 to 0.917 on 41 to 43. Two of the tuning seeds 1 to 16 miss 0.99, the worse with 0.985.
With 270 at each pole and a discount of 4 ms, `admitted_good_ratio` rose only from 0.46 to 0.69 (seeds 1 to 8). That is open.

With 4 ms, `AtLeast180PlayHoweverManyAsk` and `AFullPoleKeepsThePhonesThatHaveNoOtherPole` failed on their own seed, which is why we tried 3 ms. We have no
evidence that 3 ms is better. The first test failed on 5 of 8 other seeds before, 1 of 8 with 4 ms and none with 2.5 ms. The second fails on 9 of 88 other seeds, and on
4 of 96 with most of these changes switched off; no single change explained that.

## False hidden poles

Most transfers of 1.5 s on migrating-crowd were TCP's own timeouts and collapsed windows. Each counted as a hidden pole, and together they raised the cost of TCP
two to three times. Means over migrating-crowd (100 s), basic-drivers, harsh-radio and grandstand, seeds 1 and 2:

| design | good | kbps | median switches |
| --- | --- | --- | --- |
| before | 0.998 | 589 | 1.8 |
| diagnosis: a minimum retransmission timeout of 40 ms | 0.997 | 568 | 1.9 |
| diagnosis: a window that never shrinks | 0.999 | 623 | 2.1 |
| each completed transfer repays 0.5% of a starved one | 0.997 | 624 | 2.2 |
| slow after 2.2 s | 0.998 | 626 | 1.8 |
| slow after 3 s | 0.998 | 696 | 2.4 |

With 3 s and the background queue everywhere, narrow-channels fell from 0.78 to 0.67, so both apply only to unshared channels. On seeds 41 to 43, migrating-crowd went from
537-569 to 629-675 kbps and from 1.4 to 2.0 switches a minute, and basic-drivers from 635-668 to 750-776 kbps. That build also had changes to the backbone.
harsh-radio, whose hidden poles are real, stays at 530 kbps: its four busy poles are paused for half of the time or more. On grandstand, 60% of the drops
in quality are layers that the mesh did not deliver.

# Spreading a crowd before its poles are full

**Problem.** Phones were asked to move only above a load of 0.5, or 0.7 while playing. So the main stage's crowd played little more than base layers beside idle poles, and at 1.35 times the audience it was thinned.

## How much steering can give

A throwaway model of rule 11 alone (main-stage x 1.35, poles of 240 viewers, no radio, four layouts, 1 s for each) ranked the ideas before any was built. *Load* is the fullest pole's, averaged over time.

| policy | load | thinned | kbps | disassociations for each phone | requests |
| --- | --- | --- | --- | --- | --- |
| the old thresholds | 1.13 | 0.18 | 537 | 1.2 | 26 |
| requests from 0.12 | 1.13 | 0.17 | 570 | 1.2 | 41 |
| the same for idle pages only (at most one disassociation) | 1.24 | 0.24 | 537 | 0.6 | 34 |
| from 0.12, at most one disassociation for each phone | 1.31 | 0.26 | 568 | 0.7 | 42 |
| from 0.12, at most two | 1.14 | 0.19 | 570 | 1.0 | 41 |
| at most two, from a load of 0.85, and a backoff of 2 s for each ignored request | 1.16 | 0.21 | 569 | 1.0 | 17 |
| **the bound:** every phone obeys, and its pole knows what it hears | 1.05 | 0.09 | 602 | 0 | 1 |

- **Beacon reports do not pay.** With poles of 212 viewers, knowing what the obedient half hears changed the load from 1.26 to 1.25 and the picture from 526 to 528 kbps. Blind requests find the same poles within seconds, and the other half answers no request. So the daemon still sends none.
- **Moving only idle pages gains nothing,** although it is free. A page is idle for about four of its messages, and the crowd moves on.
- **The fullest pole is full of phones that ignore requests.** Without disassociations its load is 1.49 against 1.26.
- **Even the bound thins 9% of the main stage,** which is 2% of the festival. Only more goodput changes that: see [the access radio's queues](access-edca.md#a-second-video-queue-and-the-initial-window).

## What the simulator added

All on seed 1. From the third row on, the pole has three strong queues, of which the product keeps two.

| step | main-stage: good, kbps | x 1.8: good, admitted good | edge-rates: good, kbps |
| --- | --- | --- | --- |
| 38ae53e0, at its fixed delay | 0.995, 571 | 0.916, 0.961 | 0.996, 565 |
| the same with the adaptive delay, as in the rows below | 0.991, 569 | | |
| the queues alone | 0.989, 559 | | |
| requests from 0.12, by the phone's airtime, with a backoff | 0.991, 608 | 0.975, 0.979 | 0.991, 659 |
| the same, first 55 s only | 0.982, 641 | | |
| those 55 s with no move to an exposed neighbour, and the driver's counters | 0.994, 647 | | |
| all kept changes of steering, at the fixed delay | | | 0.997, 677 |

**Half of all bad sessions were at one pole,** 109 and 113 m from two others on its channel. It cannot hear them, and they are not its backbone neighbours. Phones that were steered to its edge heard a hidden pole, and froze for 10 to 50 s:
their pages could not connect, so no slow transfer revealed them. Two changes followed.

- The driver's failure ratio for such a phone stays above 0.75, so four such samples now disassociate it. That turns the freeze into 1 to 2 s. I had hoped for a warning before the buffer ends, but the ratio rises within one segment.
  Applied to nodes too, it doubled their stalls on narrow-channels, so it needs a page.
- The pole *between* the two does hear both, and phones move from it to both. It now avoids them until its own load is about 0.9. That cost nothing in the picture.

**A phone that ignores requests** returns after 60 s, and was disassociated again each time. It now is once in five minutes, unless the pole cannot serve everyone. On main-stage x 1.8, lifting that limit changed no ratio (0.940 against 0.942).

**Chains.** A playing phone that associated with a pole above 1.06 was turned away, often by three poles in a row, although each had room with thinning. It now stays up to a thinned load of 1.

## Overload

At x 1.8 the crowd keeps gathering, and central poles pass their capacity after everyone has been admitted. They shed only down to 1.06 for 8 s, and 100 to 400 viewers stalled together. The limits now fall at once unless a tenth of the viewers have just started.

| main-stage x 1.8, seed 1 | good | admitted good |
| --- | --- | --- |
| a viewer who starts another session counts as new above a load of 0.97 | 0.920 (larger windows) | 0.981 |
| that, and the roaming reserve at most 1.5 times the excess demand | 0.942 | 0.987 |
| at most 0.5 times | 0.941 | 0.988 |
| 1.5 times, and such a viewer never counts as new | 0.971 | 0.978 |
| **1.5 times, and such a viewer counts as new above 1.06** | 0.972 | 0.985 |

I expected a load of 1 to leave no slack, but poles at 1.0 kept 2 to 3 s of it. Thinning from 0.97 in place of 0.9 lowered x 1.35's `thinned_ratio` from 0.21 to 0.14, and its good sessions from 0.985 to 0.965, so it stays at 0.9.

## Few channels

On narrow-channels most cell edges hear a hidden pole, and most admitted sessions that failed had been moved two or three times within seconds. The first 60 s of seed 1:

| design | good | admitted good |
| --- | --- | --- |
| the rules above | 0.837 | 0.915 |
| **A: no disassociation for balance on a shared channel, no move to an exposed neighbour, and failing links count as starvation** | 0.855 | 0.948 |
| B: a neighbour on the channel counts with a weight of at least 0.3 before any phone starves; no disassociation for balance | 0.877 | 0.958 |
| A and B | 0.861 | 0.965 |
| the same with a weight of 0.45 | 0.868 | 0.968 |
| A and B, with a roaming reserve of 7 square roots, up to 0.4 | 0.863 | 0.972 |
| a weight of 0.6, a larger reserve, and no refused phone sent to another pole | 0.773 | 0.922 |

A also took harsh-radio from 0.989 to 0.998 (seed 1), and two hidden poles with 100 browsers from 0.73, 0.93 and 0.79 to 0.90, 0.96 and 0.98. It is not in the product.
A version that applied only where the nearby poles have at most six channels, since a long backbone hears a distant pole on every channel, had 0.624 and 0.816 on the whole of seed 1002, with no run of that seed to compare.

With A and the larger reserve, B reaches 0.97 on this tuning seed, but it acts without evidence. It cost harsh-radio 8% of its picture, and it would count twice the airtime of poles that sense each other, which the measured goodput already includes. It needs a sweep of generated sites first.

## Other sites

Single runs. The first figure of each pair is 38ae53e0's.

| scenario, seed 1, fixed delay | good | kbps |
| --- | --- | --- |
| unlimited-backbone, with three strong queues | 0.998, 0.992 | 1,446, 1,658 |
| its first 50 s, with the new steering and the old queues; with three strong queues | 0.996; 0.994 | 1,578; 1,627 |
| reluctant-phones, with three strong queues | 0.961, 0.978 | 543, 580 |
| settled-crowd, before only | 0.998 (`thinned_ratio` 0.04) | 857 |
| flash-crowd, before only | 0.997 (0.01) | 1,096 |

Most of the sessions that unlimited-backbone lost were starts on busy poles whose first segment took over a second, which led to the initial window. It was not run again with the kept queues and that window.
With the adaptive delay and three strong queues, overfull-poles had 0.669 good and 0.999 admitted good, front-row 0.995, and reluctant-phones 0.928 (0.931 with the old steering).

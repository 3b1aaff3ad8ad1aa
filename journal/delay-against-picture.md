# The delay against the picture

**Problem.** With [a delay for each viewer](adaptive-delay.md), festival-full played 5.3 to 5.5 s behind the camera, where the target is 4.5 s at 1,000 kbps. The short delay also cost reluctant-phones 0.01 of its good sessions,
and I suspected that it cost overloaded backbones more.

**Decision.** Long paths get no special delay, the load's allowance is quadratic, a page starts near its target, and neighbours pool their phones' roam gaps. The wait for enhancement layers stays, because each way to shorten it
cost picture or layer switches, and the picture comes before the delay.

Commit 64011e5f has the trace, an environment variable for each constant below, and `bench/delay_sweep.py`. Cells have good sessions, kbps, the median delay and switches a minute. All are single runs.
festival-full is cut to 90 s, which has about 3% less picture and more switches than the whole run. Its picture differs by about 40 kbps between runs by chance, and its delay by 0.1 s.

## Which term decides

A trace of 224,000 sent segments on festival-full, seed 1, without the rule for long paths:

| the longest need | share of the segments | median target, s | median layers |
| --- | --- | --- | --- |
| the enhancement layers' transit time and their burst | 0.53 | 5.11 | 2 |
| a busy radio | 0.16 | 5.31 | 1 |
| a change of pole, or an outage | 0.16 | 4.30 | 1 |
| an earlier stall, change of pole or late layer | 0.15 | 5.16 | 2 |

I had expected the load to decide, but the median viewer's pole has a load of 0.22. A base layer reaches it in 0.19 s. On quiet poles the fetched layers are sent after 1.1 to 1.4 s in the median, and after 1.9 to 2.2 s at the 97th percentile.
So 2 s of capture, 2 s for the layers and 0.55 s on the radio are 4.55 s with no burst, no load and 3% of late segments. **That tail stands in the way of 4.5 s.**

## What each constant gains

festival-full, without the rule for long paths:

| change | seed 1 | seed 2 |
| --- | --- | --- |
| a fixed 6.9 s | 0.998, 1,011, 6.97, 1.6 | |
| none | 0.998, 1,004, 4.95, 2.5 | 0.998, 962, 5.26, 2.4 |
| no time for a further layer (0.25 s) | 0.998, 976, 5.07, 2.8 | |
| two deviations in place of three | 0.998, 986, 4.94, 2.6 | |
| averages over 24 segments in place of 8 | 0.998, 952, 5.09, 2.1 | |
| peaks decay twice as fast | 0.998, 1,017, 5.06, 2.0 | |
| 0.6 of the load's delay | 0.999, 997, 5.00, 1.9 | |
| 0.6 of the load's reserve | 0.997, 1,048, 5.11, 2.2 | |
| a start within 0.1 s of the target | 0.999, 927, 5.07, 2.7 | |
| S: the camera starts layers 1 to 3 after 0.5, 0.75 and 1 layer intervals, not 1, 2 and 3 | 0.999, 997, 5.09, 1.9 | 0.998, 937, 5.25, 1.9 |
| M: at most 2.0 s for the layers (2.4 s), 0.1 s for a further one, 0.6 of the load's delay | 0.998, 989, 4.85, 3.3 | |
| N: M, 0.6 of the load's reserve, and a burst margin of 1.2 (1.5) | | 0.998, 913, 4.94, 2.7 |
| S and N | 0.998, 989, 4.74, 2.4 | 0.998, 938, 4.95, 2.5 |
| N with at most 1.5 s for the layers | 0.997, 967, 4.50, 3.0 | |
| A: N with at most 1.7 s, none for a further layer, 2.5 deviations and 0.5 of the load's delay | 0.998, 975, 4.54, 3.0 | |
| S and A | | 0.998, 926, 4.77, 3.1 |
| S and A, with a start near the target | 0.997, 1,012, 4.61, 2.5 | |
| S and A, with penalties of 0.1 s for late layers and a change of pole | 0.998, 911, 4.55, 4.2 | |
| S and A, with at most 1.3 s for the layers and a penalty of 0.1 s for late ones | 0.998, 901, 4.34, 4.5 | |

No single constant gains more than the noise: when one need falls, the next decides, or late layers raise the target again. Seed 2 is 0.25 s slower, so 4.5 s on the worst seed takes the last row, at 10% less picture and twice the switches.
festival-full has 2% of picture to spare. The shorter waits also cost good sessions under faults: main-stage-failure had 0.994 unchanged, 0.993 with M, 0.991 with S and N, and 0.989 with S and A; jam-detour 0.998 and 0.978 with S and N.

**The camera's layer interval** looked like the cause of the layers' time, but it is only about 0.1 s at 400 Mbit/s. Shortening it gave festival-1000 (80 s) 2,302 kbps and 2.5 switches against 2,218 and 3.8, which the whole run did not confirm
(2,237 and 2.4 against 2,284 and 2.3). jammed-bridge fell from 1.00 to between 0.86 and 0.97 in four runs, although that site also collapses by chance (0.80 in one run with the interval unchanged). Not kept.

## What was kept

**No rule for long paths.** It had also set festival-large's median to 6.4 s.

| | with the rule | without | fixed 6.9 s |
| --- | --- | --- | --- |
| jam-detour, seed 1 | 1.000, 2,047, 5.05, 2.1 | 0.998, 2,003, 4.47, 3.1 | |
| peak-faults, seed 11 | 0.995, 2,242, 4.67, 2.7 | 0.994, 2,226, 4.51, 3.3 | 0.994, 2,267, 6.98, 1.4 |
| seed 12 | 0.991, 2,229, 4.72, 2.7 | 0.994, 2,198, 4.65, 3.6 | 0.995, 2,343, 6.98, 1.3 |
| seed 13 | 0.988, 2,239, 4.51, 3.0 | 0.990, 2,263, 4.49, 3.4 | 0.992, 2,315, 6.97, 1.4 |

peak-faults is within 0.002 of the fixed delay on each seed, which is two sessions. Its switches miss the limit of 2.5 either way, and no variant had fewer than 3.2 without the rule. In a trace of seed 1, 58% of the falls were layers that had not reached the pole in time,
and 13% came with a change of pole, to one that must first fetch the feed. At 6.9 s there is time for both.

**A start near the target.** A fifth of the falls were pages that had just started below their target, got the cached layers, and could not wait for the next ones. A page now holds its first segment until it is within 0.1 s of the target.
With S, festival-1000 went from 0.999, 2,237, 4.57, 2.4 to 1.000, 2,351, 4.53, 1.5, and the median tap to picture from 0.09 to 0.14 s. peak-faults did not change.
The kept rule waits only for the layers' need: on an unmeasured feed the target also contains a guess of the outage time, which held an idle site's page until 3.9 s.

**A quadratic allowance for the load.** With M, main-stage went from 5.19 and 5.50 s to 4.75 and 5.05 s with the same good sessions (0.996 on both seeds, against 0.995 and 0.997). Thinning needs the long buffer above a load of 0.9,
so the allowance is 0.6 of the linear one at a load of 0.6, and equal at 0.9. I did not measure that curve by itself.

**Pooled roam gaps.** Stalls on reluctant-phones came while poles were learning: 9% of the segments in the crowd's first 8 s were sent with the right roam time, and a page needs 20 s to gain 1 s.
Each pole now reports its arrivals' gaps, and adds its neighbours' to its own. A shared *estimate* would have had to wait for four arrivals at one pole.

| good sessions | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| own arrivals | 0.963 | 0.968 | 0.973 |
| pooled | 0.980 | 0.972 | 0.981 |
| pooled, and a start within 0.3 s of 6.9 s in place of 1 s (not kept) | 0.974 | 0.976 | 0.977 |
| fixed 6.9 s | 0.980 | 0.982 | 0.985 |

The mean loss fell from 0.015 to 0.005; seed 2 still loses 0.010. What remains is the first pages, which start before any phone has moved.
A gap takes the form of a station's entry with an age of 0, which no station has, but a released pole could take it for a phone with the same tag, so the link protocol's version rose to 10.

## The result, and parts

dfa02707's rules, on the unused seed 2001, at full length:

| | whole segments | parts of 1 s | fixed 6.9 s |
| --- | --- | --- | --- |
| festival-full | 0.998, 1,026, 5.01, 1.6 | 0.999, 867, 4.35, 3.3 | |
| festival-1000 | 0.999, 2,271, 4.57, 2.0 | 0.999, 2,157, 3.61, 4.2 | |
| main-stage | 0.996, 687, 4.94, 1.5 | | |
| main-stage-failure | 0.992, 668, 5.04, 1.5 | | 0.996, 668, 6.95, 1.3 |
| peak-faults | 0.993, 2,307, 4.53, 2.8 | | 0.997, 2,390, 6.97, 1.4 |
| reluctant-phones | 0.975, 643, 6.87, 1.5 | | 0.981, 624, 6.94, 1.3 |

**Parts stay off.** They give festival-full its 4.5 s, but cost 15% of its picture. On festival-1000, parts of 0.5 s gave 1.000, 1,754, 3.49, 6.5 and 1.000, 1,867, 3.21, 5.6 (100 s, seeds 2001 and 2002), and parts of 1 s with
S and A gave 1.000, 2,168, 3.34, 4.7 (seed 1). So no variant reaches 3.0 s, and the closest are below 2,000 kbps. The rule for long paths was not the obstacle: the layers' tail, and the airtime of short aggregates, are
([signed-parts.md](signed-parts.md#results)). The runs with a lower threshold for withdrawing a hop's offer exceeded their timeout, so that is still unmeasured.

jammed-bridge had 0.992 to 1.000 on seeds 1 to 6. At db3282f8 it had 1.000 on five of them and 0.626 on seed 3, so its collapse by chance is older than these changes.

## An overloaded backbone

I expected the long delay to help there. Seed 1 at db3282f8, as good sessions of all and of the admitted:

| | short delay | fixed 6.9 s |
| --- | --- | --- |
| overloaded-backbone | 0.839, 0.946 | 0.813, 0.974 |
| arrival-burst | 0.926, 0.965 | 0.724, 0.776 |
| open-festival | 0.975, 0.983 | 0.960, 0.979 |

So the short delay is not what these sites lose by. The long one has fewer stalls on two of them (28 against 76, and 47 against 71), but twice to four times the slow starts. The probable cause, which I did not trace, is that a page that starts
6.9 s behind makes each new branch fetch two old segments. A congested path should therefore raise the target, and not choose an older first segment.

## A jam on a short path

`AJamOnASideBranchSparesAFullMainField` stays an open bug. It requires 0.99 on each of 24 seeds, and a fixed 6.9 s misses that too (0.988 on seed 14).

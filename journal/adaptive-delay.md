# A live delay for each viewer

**Problem.** Every page played 6.9 s behind the camera, and [4.1 s of that was its own buffer](time-table.md), for a tail that belonged to the few who had just changed poles. [A lower fixed target](lower-target-delays.md) cost
a quiet site 24% of its picture at 4 s, and a full one its sessions.

**Decision.** The pole chooses each page's target from measurements (`DelayController`), and tells it in each header where to start and at which rate to play. [The page's channel](../docs/page-channel.md#live-delay) has the rules.
The pole decides and the page obeys, because the pole already has the model of the buffer and all the measurements, and one `PlayoutCursor` can then serve nodes too. A rate belongs to a segment and not to a period of
time, so that the pole, the page and the history agree on when each segment ends.

## The steps

Each cell has good sessions, kbps and the median delay. Seed 21, before overhearing.

| | festival-1000 | peak-faults | main-stage |
| --- | --- | --- | --- |
| rates, a start part-way and at the live edge, target 6.9 s | 1.000, 1,725, 6.9 | 0.968, 1,686, 6.9 | 0.999, 448, 6.9 |
| a target from the layers' transit time and the load | 0.986, 1,631, 3.9 | 0.940, 1,500, 3.9 | 0.993, 437, 4.9 |

The median tap to picture fell from 0.7 to 1.1 s to under 0.1 s: a pole that carries the feed needs no hold. I expected the backbone's tail to cause the new stalls. But 73% of those on festival-1000, and 88% on main-stage, ended on a
connection less than 2.5 s old. A page pinged only after 2.4 s of silence, when its buffer was empty, and the buffer was lowest because the pole held a base layer while it waited for the top layer.

So pages ping early on an idle radio, and get the base layer ahead as a fallback. Seeds 31 to 33, before overhearing, as the worst good ratio and the means of the rest:

| | festival-1000 | peak-faults |
| --- | --- | --- |
| the previous commit | 0.998, 1,826, 6.9 | 0.995, 1,924, 6.9 |
| the new code with a target of 6.9 s | 0.999, 1,820, 6.9 | |
| early pings, no fallback | 0.993, 1,684, 4.2 | 0.980, 1,670, 4.3 |
| the same with 0.3 s more reserve | 0.998, 1,615, 4.5 | 0.992, 1,596, 4.5 |
| early pings and the fallback | 0.998, 1,640, 4.2 | 0.993, 1,607, 4.3 |
| that, with pings from 2.6 s of buffer on | 0.999, 1,653, 4.3 | 0.990, 1,583, 4.3 |
| that, with fewer fallbacks and more delay after a roam | 0.999, 1,680, 4.4 | 0.990, 1,613, 4.4 |

The row with more reserve has no fallback either. The fallback gains 0.01 under faults for 3% of the picture, which is more than the same delay gains without it. With the fallback, festival-full had 0.992, 0.999 and 0.999 at 4.4 s,
main-stage 0.996 to 0.998 at 5.2 s, and main-stage-failure lost 0.008, 0.003 and 0.001.

## What three other sites then showed

**front-row fell from 0.998 to 0.81.** All phones that were steered in the first seconds return 60 s later, and the long buffer had hidden that overload. Seed 31:

| | good |
| --- | --- |
| 0.8 s more delay at full load | 0.877 |
| the disassociated phones count as load, for the delay | 0.826 |
| a request that names the present pole, to every phone that came from another | 0.998 |
| that only if the previous pole is as full, within 0.16, and no second disassociation below a load of 1 | 0.940 |
| that if the previous pole is above 0.3, without the disassociated phones' load | 0.847 |
| that if the previous pole is above 0.5, with their load (kept) | 0.997 |

These are single runs of a site that either collapses or does not. That a real phone stays for such a request is the model's assumption, and untested.

**jam-detour lost 30% of its picture.** Two missed layers pin a browser's ceiling for 30 to 45 s, so each late segment costs twenty. The misses had three causes: the viewers of one feed all reached their deadline at once, with no time for
the burst; the reserved slack left no spare bytes at a short reserve; and a feed's measurement was forgotten after 30 s. On a half-size site without the jam (seed 1; 2,308 kbps at 6.9 s):

| | kbps | delay | switches a minute |
| --- | --- | --- | --- |
| the burst in the delay, and less reserved slack | 1,887 | 4.25 | 2.8 |
| the measurement kept, and time for one more layer | 1,902 | 4.29 | 2.7 |
| three deviations in place of 1.5 (kept) | 2,001 | 4.38 | 1.8 |
| four | 1,872 | 4.55 | 3.2 |

Its good sessions stay at 0.86 against 0.98: the detour takes 3.3 s, which no measurement foretells and no 4.5 s delay covers.

**An idle ladder of poles played two layers.** A new branch delivers its first layers late, and those misses pinned the ceiling (972 kbps against 2,783). While a longer delay can still cure it, a layer that the mesh delivers
too late now adds 0.3 s and counts as no miss: 2,209 kbps, over sessions of 49 s that start with 15 s of fewer layers.

**A link of 800 kbit/s froze at its start in Chromium,** because the first segment had 0.6 s left to play and the second took 1.15 s. The page now omits less after a slow first transfer.

**reluctant-phones fell from 0.98 to 0.93,** because its retune takes 2 s. `RoamingMargin` learns that from the pages that arrive frozen, and raises the median target to 6.9 s. It gains little in a run of 90 s: the stalls
come while the poles learn, and while viewers gain 1 s of delay in each 20 s. In its first 70 s, a margin that rises twice as fast gave 0.923 against 0.909, and a target of 6.9 s from the live edge 0.958.

## Not kept

- 0.3 s more delay on full poles changed no good ratio by more than 0.002.
- A minimum silence of 2 s and a reply timeout of 0.3 s on busy poles gained main-stage-failure 0.004, 0.003 and 0.000, and was not tried on an overfull pole.
- `cdn` keeps a fixed 6.9 s. Its player falls back to the lowest rendition on a short buffer, and lost its third rendition on an idle site.
- Requests to move from a load of 0.12 raised main-stage x 1.2 from 0.933, 0.934 and 0.987 to 0.978, 0.944 and 0.996 (seeds 31 to 33). Disassociations from 0.15, or 0.3 while playing, gave 0.984, 0.951 and 0.997.
  But the requests cost main-stage 0.003 and front-row 0.1 in single runs with overhearing, and disassociating idle phones early cost reluctant-phones 0.01 to 0.02. The thresholds are unchanged.

## Off by default

Good sessions come before the picture, and both before the delay. jam-detour loses 0.12 of its good sessions and reluctant-phones 0.05, where the limit is 0.005, and festival-1000 keeps 85% of its picture, where it is 90%.
So the target stays fixed at 6.9 s unless `adaptive_delay` is set. The rates and the start part-way into a segment apply either way.

## Open

- One phone that keeps reconnecting raises the `RoamingMargin` of all its pole's pages.
- `bench/camera_to_screen.py` ran once, on a host whose encoder was short of CPU: 4.2 s at the first picture, medians of 4.7 and 5.6 s, and 0.25 s from tap to picture. The least target is 3.5 s after the encoder.
- festival-1000 last had 4.4 s, 85% of the picture at 6.9 s and 4.2 switches a minute (seed 31, with overhearing), before the fixes for missed layers above.
- `CpuBudgetTest` and `CrowdRecoveryTest` depend on their seeds. On the former's site, the smooth share was 0.63 to 0.99 over six seeds before this change, and 0.71 to 0.98 with it; the means are 0.87 and 0.82.

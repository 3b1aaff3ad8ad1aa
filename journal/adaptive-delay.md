# A live delay for each viewer

**Problem.** Every page played 6.9 s behind the camera, and [4.1 s of that was its own buffer](time-table.md), for a tail that belonged to the few who had just changed poles. [A lower fixed target](lower-target-delays.md) cost
a quiet site 24% of its picture at 4 s, and a full one its sessions.

**Decision.** The pole chooses each page's target from measurements (`DelayController`), and tells it in each header where to start and at which rate to play. [The page's channel](../docs/design/live-delay.md) has the rules.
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

## Making it the default

It was first released off: jam-detour lost 0.12 to 0.27 of its good sessions, reluctant-phones 0.05, and one phone that kept reconnecting raised `RoamingMargin` for its whole pole.
A trace of every sent segment (buffer, delay, target, layers cached and sent) gave the causes. All figures below are single runs of seed 1 unless they say otherwise; "short" festival-1000 lasts 100 s.

**Slow roams.** Three quarters of reluctant-phones' stalls began with under 1.8 s of buffer, at delays of 4 to 6 s: the pole had spent the margin on waiting for enhancement layers.

| reluctant-phones (0.974 at 6.9 s) | good | delay |
| --- | --- | --- |
| `RoamingMargin`, learned from stalls and added to the delay | 0.931 | 6.5 |
| learned from the page's unanswered attempts, and added to the reserve or the fallback's lead | 0.954 | 6.2 |
| that, with a higher quantile and fallbacks up to a load of 0.4 | 0.958 to 0.963 | 5.8 to 6.3 |
| that, with pings while the page holds a fallback | 0.956 | 6.3 |
| that, assuming 2.5 s until twelve phones have arrived | 0.959 | 5.9 |
| the retune time, from the gap between the last message and the association; 6.9 s once it is long | 0.966 | 6.7 |

Unanswered attempts were a weak signal, because a page on a busy pole is silent for 2.4 s, which hides the retune. The gap needs no ping. Its *low* quantile is the retune time, since a steered phone leaves just after a segment,
and so four phones suffice where a high quantile of stalls needed dozens. I expected a cautious initial value to matter. It gained nothing, and cost a phone on an idle site 0.9 s, so it is gone.

**Detours.** Every stall on jam-detour was the first segment after the jam, on paths of 11 to 15 links; the others have 1 to 5. It arrived 3.7 s after its publication in the median. Nothing at the last hop foretells that, but a path's
exposure grows with its length, so long paths now get 6.9 s: 0.74 became 0.927 and 0.989 (seeds 1 and 2; 0.956 and 0.961 at a fixed 6.9 s). The failures of seed 1 are one feed's outage of 8 s.
With the ramp at 5 to 7 links, festival-1000's median was 6.1 s. At 9 to 11 links it is 4.8 s, and a quarter of its viewers are on the ramp or beyond. The ramp was chosen from these two sites' path lengths, and a jam on a short path still freezes its viewers.

**A jam on a short path.** `AJamOnASideBranchSparesAFullMainField` requires 0.99 on each of six seeds, and is an open bug since the short delay:

| seed | 9439009 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- |
| fixed 6.9 s | 0.995 | 0.996 | 0.991 | 0.992 | 0.999 | 0.988 |
| short, before the outage term | 0.998 | 0.984 | 0.988 | 0.988 | 0.994 | 0.986 |
| the same, only the main field | 1.000 | 0.993 | 0.990 | 0.993 | 0.998 | 0.988 |

A second test bounds the main field's pooled sessions. The forwarder's transit time forgets a peak in a few segments, so the delay now also covers twice a peak that decays by 0.9 s a minute.

**Layer switches.** On a quiet site the top layer arrives 0.9 to 1.7 s after publication, and 2.1 s in the worst 1%. Nearly all switches were layers that had not reached the pole in time, a third of them in a session's first 10 s.

| short festival-1000 | kbps | delay | switches a minute |
| --- | --- | --- | --- |
| before | 1,919 | 4.70 | 3.55 |
| a change of pole with no stall adds 0.2 s, not 1 s each time | 1,925 | 4.45 | 3.70 |
| two deviations, and an initial estimate of 1.5 s | 1,930 | 4.51 | 3.45 |
| three, up to 2.4 s, and an initial estimate of 1.85 s | 1,999 | 4.74 | 2.16 |
| an initial estimate from the base layer's transit time | 2,015 | 4.63 | 3.46 |
| the first sample sets the mean, and a fifth of it the deviation; with long paths at 6.9 s (kept) | 2,049 | 4.83 | 1.67 |

So 4.0 s and 2.5 switches exclude each other with whole segments while the top layer takes that long: 2 s of capture, 1.7 s in the mesh and 0.55 s on the radio are 4.25 s before any margin.
A fixed initial estimate also inflated the deviation on a fast path, by its own error, and took a real page from 3.7 to 4.5 s.

**Busy poles.** Their allowance was added to the top layer's transit time, although they send few enhancement layers. Counted from the base layer, at 3.9 s in place of 3.2 s for each unit of load, main-stage went from 5.8 to 5.4 s with the same good sessions.

## On unused seeds

Good sessions, kbps and the median delay, in single runs:

| | short delay | fixed 6.9 s |
| --- | --- | --- |
| peak-faults, seed 1001, at c31089fd | 0.994, 2,180, 4.6 | 0.994, 2,256 |
| main-stage-failure, the same | 0.992, 586, 5.6 | 0.994, 603 |
| jam-detour with the faster detours and *without* the rule for long paths, seed 1001 | 0.996, 1,903, 4.4 | 0.996, 1,946 |
| seed 1002 | 0.997, 1,706, 4.3 | 0.999, 1,994 |
| seed 1003 | 0.994, 1,888, 4.4 | 0.996, 1,996 |
| seed 1004 | 0.998, 1,877, 4.4 | 0.999, 2,077 |

So since a detour starts within 0.4 s, jam-detour's good sessions no longer need that rule. Without it, the site has 3.3 to 3.9 switches a minute and 86% to 98% of the picture. It has since been
[removed](delay-against-picture.md).

## From the camera to the screen

`bench/camera_to_screen.py --watch 35`: SRT, four real daemons and Chromium on five idle cores, three taps each. The page is not on an access radio.

| stage, s | with a roam time | without, whole segments | without, four parts |
| --- | --- | --- | --- |
| the sender's encoder, SRT's latency of 0.12 s and the display | 0.21 | 0.17 to 0.20 | 0.18 to 0.21 |
| `publish`: decoding, encoding and the hand-over | 0.05 | 0.05 | 0.04 to 0.07 |
| capture, and delivery to the page | 2.07 | 2.07 | not separated from the buffer |
| the page's buffer | 1.61 to 1.96 | 1.11 | 1.72 to 1.84, with the capture |
| the median delay | 3.94 to 4.28 | 3.40 to 3.42 | 1.95 to 2.11 |

The first column is from taps of 25 s. Only the buffer had anything to remove: the time for a change of pole, which such a page cannot make, an inflated estimate of the layers' time, and 0.08 s of the dead band.
A phone on an access radio keeps 1.5 s in place of 0.95 s, so by calculation it is 0.5 s further behind. A page starts further behind than its target on a new feed, and needs about 15 s to reach it.

## Nodes

A node's session still has a fixed 5.4 s. I gave it the same controller, with a roam time of 2.4 s and rates that the app applies. On smoke, the median fell from 5.9 to 4.5 s with the same sessions and picture.
On jammed-bridge it stayed at 6.0 s, good sessions fell from 1.000 to 0.976, and switches doubled (seed 1). The probable cause, which I did not trace, is that a session starts with no history of its path, where a pole has one for all its pages.
Its pole would have to send the peak and the path's length in the manifest's header, which has no spare bit. So it was not kept.

## A margin for the burst

On a ladder with ten viewers at one pole, the last of a burst plays its fallback in about one segment of 300, since the delay covers the burst only at the mean goodput. `AnIdleSitePlaysAllLayersAboutFourSecondsBehindTheCamera` fails when that is a final segment.
With 1.5 times the burst in the delay, seeds 1 to 4 had 1.5 switches a minute in place of 2.5, the same picture, and 0.35 s more delay.
The same factor in `PlayoutTarget::burst_time` gave 7.8 switches and 15% less picture: the wait for layers then ends sooner at once, while the delay grows by only 5%.

## A feed's own delay

The publisher's measured delay travels in four spare bits of the manifest's link header, as a square root, because that header has no spare byte: its size limits every packet. A signed field would have had to survive a resent or rebuilt segment,
and a revision of the record would make every page reload its init segment. The origin subtracts what a backlog's earlier publication time already contains. The page's own delay and limit do not include it, since no skip can recover it.

## Open

[The delay against the picture](delay-against-picture.md) has the later changes, and what stands in the way of 4.5 s.

- `CpuBudgetTest` and `CrowdRecoveryTest` depend on their seeds. On the former's site, the smooth share was 0.63 to 0.99 over six seeds at a fixed delay, and 0.71 to 0.98 with the first controller; the means are 0.87 and 0.82.

# Admission keeps room for viewers who will roam in

**Problem.** On overfull-poles only 0.43 to 0.67 of the admitted sessions were good, and in a settled crowd 0.87 to 0.90. A trace showed why. Wherever
pages wait, one of them takes the airtime of each viewer who walks away, and each viewer who walks in comes on top. So a pole's load is a random
walk that is reflected at the admission limit, and it climbs until base layers are late. The pole then sheds viewers who were playing.

**Decision.** A page that has not played leaves a reserve of `4 x sqrt(n)` viewers, at most 0.25 of the capacity, if the pole's open pages exceed its capacity.
`n` is the number of phones that came from a neighbour in about the last 25 s, times the share of the open pages that can play. A crowd that stands still
costs nothing, and neither does a pole on which every page fits.

**Options,** tuned on seeds 1 to 3. *Settled* is main-stage with the taps at 215 to 235 s. Each cell has good sessions, then `admitted_good_ratio`, as means.

| design | overfull-poles | settled | main-stage |
| --- | --- | --- | --- |
| none | 0.37, 0.74 | 0.81, 0.85 | 0.997, 0.997 |
| a constant 0.16 | 0.44, 1.000 | | |
| `k x sqrt(n)` of the playing arrivals in 50 s, k = 2 | 0.45, 0.90 | | |
| the same, k = 3 | 0.47, 0.986 | | |
| the same, k = 4 | 0.48, 0.997 | 0.89, 0.95 | 0.992, 0.998 |
| all arrivals in 25 s, scaled by the playing share, k = 4 | | 0.91, 0.997 | 0.992, 0.997 |
| that, unless a neighbour has room | | 0.81, 0.85 | 0.997, 0.997 |
| that, less half of the neighbours' spare load | | 0.90, 0.965 | 0.996, 0.998 |
| that, less all of it | | 0.84, 0.89 | 0.997, 0.998 |
| that, only above a potential load of 1.06 | 0.47, 0.998 | 0.90, 0.981 | 0.997, 0.997 (at 1.05) |
| that, only above 1, without the fixed reserve for overlapping neighbours | 0.47, 0.999 | 0.91, 0.995 | |

The rows with a constant and with playing arrivals have two seeds on overfull-poles. The last row is kept, but with that fixed reserve: without it, the row before fell from 0.951 to 0.910 on one seed.

**Wrong guesses.** I expected room at the neighbours to replace the reserve, since a pole can pass arrivals on. But in front of a stage nearly every pole has one outer neighbour
with room, which its phones cannot hear. Counting only playing arrivals seemed exact, but they are zero while the pole first fills, which is when the reserve must be kept.

**Result** on the unused seeds 11 to 13, with this change alone.

| scenario | good, before | after | admitted good, before | after |
| --- | --- | --- | --- | --- |
| overfull-poles | 0.339, 0.286, 0.217 | 0.464, 0.469, 0.471 | 0.671, 0.561, 0.425 | 1.000, 0.996, 0.997 |
| settled | 0.861, 0.849, 0.813 | 0.916, 0.905, 0.891 | 0.900, 0.901, 0.874 | 0.991, 0.999, 0.997 |
| main-stage | 0.998, 0.999, 0.995 | the same | 0.998, 0.999, 0.996 | the same |
| main-stage-failure | 0.997, 0.990, 0.988 | the same | 0.997, 0.991, 0.990 | the same |
| reluctant-phones | 0.979, 0.979, 0.977 | 0.979, 0.979, 0.969 | 0.983, 0.982, 0.980 | 0.983, 0.982, 0.975 |

The whole settled-crowd has 0.974 good sessions and an admitted ratio of 0.999 on seed 11. It was not run without the change; 1cce79a had 0.93 and 0.94 on another seed.

**Cost and limits.** An overfull pole plays 3 to 4% less video in all. Two poles with 700 viewers who walk at 0.8 m/s reach an admitted ratio of only 0.95 to 0.98 (0.63 to 0.95 before; eight seeds).
The settled stage's good sessions stay at 0.9, because the reserve refuses viewers and adds no capacity. Nodes are admitted as before.

**Idle pages, found in review.** The potential load counts every open page, also one that waits for nothing. On the poles of overfull-poles, 600 walking phones played a clip of 4 s and left their pages open,
and then walking viewers tapped the feed over 55 s. All moved at 0.8 m/s. A pole cannot tell a page that is about to tap from one that never will, but it can see the rate of taps. The reserve now also needs
a forecast above 1: the admitted viewers, the refused ones, and as many again as have started in about 4.5 s. Good sessions of those viewers, on seeds 21 and 22:

| viewers | no reserve | by the potential load | and the forecast (kept) | with twice the recent starts |
| --- | --- | --- | --- | --- |
| 760 | 0.996, 0.999 | 0.950, 0.976 | 0.996, 0.999 | 0.992, 0.992 |
| 860 | 0.924, 0.864 | 0.848, 0.820 | 0.913, 0.886 | |

With 740 viewers on seeds 1 to 4, the refusals fell from 26, 39, 8 and 29 to none. On seeds 21 and 22 the forecast changes neither ratio of overfull-poles (admitted good 0.999, 0.993) or of the settled crowd (0.945, 0.996).

**Tests.** `BrowserAdmissionTest.AdmittedViewersKeepPlayingAsTheyWalkBetweenFullPoles` and `IdlePagesDisplaceNoViewerWhoFits`.

# Recognising a jam in 0.3 s

**Problem.** With each page at its own delay of about 4 s, jam-detour fell to 0.61 to 0.81 good sessions. A page then survives an outage of about 2 s, and the detour took 3.3 to 4.4 s.

**Method.** *Short* is jam-detour with 240 viewers, the jam at 21 s and 31 s in all. A session counts as good if it stalls for under 0.55 s, which is 1% of one of the whole scenario.

## The cause

| after the jam's start | what happened |
| --- | --- |
| 0.1 s | 13 poles are 98.1 to 98.7% busy, in every sample |
| 0.8 to 2.3 s | their neighbours give up single links, one probe series at a time |
| 2.2 to 4.2 s | the jammed poles penalise their links: the smoothed busy ratio has to pass 96%, and stay there for 0.5 s |
| 3.0 and 3.9 s | the cameras raise their sequence numbers |

[Earlier attempts](backbone-overload.md#jams-again) looked for a threshold on the smoothed ratio, where an overloaded mesh and a jam overlap. The raw samples do not overlap, because the mesh's own senders back off.
Runs of 0.3 s in which every sample of 100 ms is above a ratio:

| | 0.95 | 0.965 | 0.975 |
| --- | --- | --- | --- |
| arrival-burst without overhearing or admission, in its collapse | 82 | 16 | 0 |
| overloaded-backbone without admission | 20 | 1 | 0 |
| jam-detour | 13 | 13 | 13 |

A slow radio's own aggregates are longer, so the limit rises with them, and the older rule is left to find a jam there.
A penalty for missed hellos was not built: four hellos take 2 s, and the jammed pole knows after 0.3 s.

## What each step gained

| short | mean good | seeds at 0.99 or more |
| --- | --- | --- |
| before | 0.77 | 1 of 5 |
| the jammed pole penalises its links, and sends broadcasts in the video queue | 0.92 | 4 of 8 |
| and a hello at once, with which its neighbours penalise theirs | 0.95 | 3 of 8 |
| and accepted requests move when their neighbour ceases to be a successor | 0.94 | 4 of 8 |
| the same without the video queue | 0.81 | 0 of 8 |
| the same with penalties inside the jam too (not kept) | 0.96 | 3 of 8 |
| the fourth row, and a new sequence number is requested as soon as a route changes | 0.97 | 5 of 8 |
| the fourth row, and requests also leave a successor with a higher penalty than another | 0.99 | 6 of 8 |
| both (kept) | 0.99 | 7 of 8 |
| the same on later code, with other timing | 0.97 | 7 of 10 |

Links are now penalised after 0.35 to 0.6 s. The video queue matters most: a unicast at the head of the other queue backs off for over a second, and held up the hellos that would have told of the jam.

[An earlier trial](failure-detection.md) moved accepted requests at every change of route, and made deaths worse. Here only those move that still lack a viewer's base layer.
On the partial jam of `JamCollapseTest`, six seeds have 0.991 good sessions with the last three rules and 0.990 without.

## Result

jam-detour for 48 s, at d0cbddac, has 0.991 to 0.999 good sessions on each of the new seeds 1401 to 1412. That commit also gives pages on long paths a longer delay, of 4.8 to 6.0 s at the median, so not all of the gain is from this entry.
A jam that leaves a tenth of the channel idle is still found only by the older rule.

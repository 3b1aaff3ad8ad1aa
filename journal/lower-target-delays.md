# A first measurement of lower target delays

**Question.** What does a fixed, lower `PlayoutTarget::delay` for pages cost, now that [every threshold follows from it](playout-cursor.md)? Nothing else changed: there is no playback rate, no start within a segment,
and no notice of a move. Seeds 21 and 22, with an early version of the forwarder's retry control. The median delay equalled the target in every run.

| target | festival-1000: good | kbps | main-stage: good | kbps |
| --- | --- | --- | --- | --- |
| 6.9 s | 1.000, 1.000 | 1,908, 1,981 | 0.998, 0.995 | 458, 449 |
| 5.5 s | 0.999, 0.999 | 1,864, 1,946 | 0.997, 0.989 | 455, 443 |
| 4.5 s | 0.996, 0.996 | 1,643, 1,706 | 0.994, 0.984 | 443, 439 |
| 4.0 s | 0.994, 0.995 | 1,438, 1,507 | 0.989, 0.980 | 443, 432 |

**Reading.** Enhancement layers stay on. A quiet site loses 2% of its picture at 5.5 s, 14% at 4.5 s and 24% at 4 s; the limit is 10%. A full site keeps its picture and loses sessions, nearly all to stalls.

Two causes are likely, and neither was traced:

- At 4 s, the share for the enhancement reserve leaves the layers 1.2 s after publication, and the backbone paces them for longer.
- The buffer for a move falls to 2.6 s, but a paced page pings only after 2.4 s of silence. The pole should announce a move in the segment's header.

**Decision.** The default stays at 6.9 s, since 5.5 s already put main-stage below 0.99 on one seed, and no fault scenario was run. A target that follows the pole's load needs playback rates first.
`PageService` takes the target as an argument.

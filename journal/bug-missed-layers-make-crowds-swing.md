# A layer that came late made a crowd swing

Found by models that swept generated sites and tested overload at 82b5ee6.

**Symptom.** With a jam of 1 s every 7 s, a crowd's layers were `444444414414442444`. Of 41 generated sites, 10 had more than one herd swing.

**Trace.** We printed each crowd's mean layer count on nine of those sites. Most swings were a dip of one or two segments after a jam or a pole's death. A pause had delayed the layers past
their deadline for a whole subtree, no ceiling changed, and the next segment had all layers again. The others were a ceiling that fell and rose again after 15 to 30 s.

**Fix.** The browser's flow closes the loop: if a segment had fewer layers than the one before, that count is its ceiling for a random 30 to 45 s. The ceiling limits the pole's
requests and bids, so the layers also leave the backbone once no viewer there takes them. A page plays every layer that it gets. As with any lower ceiling, the pole does not send
the higher layers of the two segments that it has already requested.

| together with [the saturation delay](bug-timeouts-collapse-jammed-site.md) | swings | runs with over one | kbps |
| --- | --- | --- | --- |
| the short jams, seeds 101 to 110 | 41 to 1 | 9 to 0 | 1,702 to 1,263 |
| 41 tuning sites | 35 to 14 | 10 to 4 | 857 to 828 |
| 40 fresh sites, 5550000 to 5550039 | 28 to 3 | 7 to 0 | 862 to 859 |

By itself, on tuning seeds 1 to 12 of the short jams, it took the swings from 45 to 7.

**Tests.** `MissedLayerTest`; `tests/cases/overload/short_jams_cause_layer_herding.py`.

**Cost.** The picture above. One late segment, also from a fade of one phone, cost that viewer its layers for 30 to 45 s, until [the rule needed a second miss](bug-one-late-segment-lowers-ceiling.md).

**Open.** Crowds of nodes still swing. On cache-pressure, seed 911, a late unicast base layer pauses the access radio three times, for 1 to 2 s, and each pause takes one broadcast segment's layers.

| tried for broadcasts, and not kept | result |
| --- | --- |
| Pauses over 35% of the window keep the base layer for 30 to 45 s | 1 swing in seeds 911 to 913. But one faulty phone then lowers a whole cell to 950 kbps, and both it and two hidden poles fail their tests' limits for the picture |
| Only a second such pause within 30 s does | 15 swings against 20, in the first 110 s of seeds 911 to 916 |
| Only a second pause, but from 20% of the window | The faulty phone's cell falls to 484 kbps |

**Trade.** An independent review found that the hold breaks two stability rules for browsers: a jam of 1 s now lowers a ceiling, and a dropped layer stays away for 30 to 45 s, not 15 to 30 s.
It is kept, because herding is one of the three failures that the design must prevent, and the breach is a known bug. A hold that starts only at a second miss within 30 s is untried.

# Hidden poles freeze admitted viewers

Found in simulation by the model that wrote [cell-balancing.md](cell-balancing.md), which has the earlier attempts. It is open: `tests/cases/simulation/hidden_poles_freeze_admitted_viewers.py`.

On narrow-channels (seed 1), two thirds of the bad admitted sessions are playing browsers that change pole, by walking or by a disassociation, and are then refused. Most land on a pole whose neighbour on the channel
alone adds a load near 1, so no reserve leaves room for them. Serving them anyway starves the nodes there.

| seed 1, single runs | good | admitted good |
| --- | --- | --- |
| 1cce79a | 0.759 | 0.890 |
| A: no forced move of a playing phone towards full poles, and none is turned away below 1.25 | 0.758 | 0.887 |
| A, and a roaming viewer is never refused while the queue has slack | 0.570 | 0.674 |
| that, and newcomers are charged 1.2 times the neighbours' load before any phone starves | 0.562 | 0.657 |
| A, roaming up to 1.75 while the queue has slack, and a reserve of 0.12 on every overfull pole | 0.747 | 0.904 |
| B: the reserve of [the overfull pole](bug-overfull-pole-freezes-viewers.md) | 0.752 | 0.891 |
| B, a reserve of 0.2, and newcomers are charged 1.5 times the neighbours' load | 0.688 | 0.869 |
| that, roaming up to 1.75, and a transfer is slow only after 2.5 s | 0.677 | 0.851 |

In the last two rows refused browsers fell from 185 to about 115, but stalled nodes rose from 14 to 143 and 206. We suspect that nodes took the capacity that browsers left. Charging nodes for the neighbour too is untried.

# An overfull pole froze the viewers that it had admitted

Found in simulation by the model that wrote [access-airtime.md](access-airtime.md). The sites below are *over* (layer-herding for 79 s with 270 browsers at each pole),
*crowd* (front-row for 56 s with 1,300), *p800* (800 browsers at one pole, of which 512 associate) and *storm* (all 800 associate). Figures are `admitted_good_ratio` unless stated.

**Symptom.** At 1cce79a, *over* had 0.73 on seed 1, and *crowd* 0.47 (with the simulated page's `has_played_live`).

**Cause.** A trace showed the queue late for the whole run. The pole admitted refused viewers up to 0.98 of its measured capacity, and shed others above the same load. No airtime was spare, so
buffers never refilled, and every dip of the capacity froze viewers. Three things added to that:

- Goodput that was measured on enhancement layers gave 240 viewers where 215 base layers fit.
- A pole turned away 68 phones towards idle neighbours that no phone could hear. They all came back, and their reconnections lowered the capacity from 201 to 177.
- A full pole disassociated playing phones, which landed on another full pole and were refused there. A shed viewer then ranked with those that had never played.

Nodes were admitted up to the radio's limit, 24 or 25 on the site of `NodeAdmissionTest`, where [node-admission.md](node-admission.md) had chosen 19. That site collapsed on 9 of test seeds 121 to 160.

**Fix.** Admission follows the queue's slack ([last-hop.md](../docs/design/last-hop.md#load-and-admission)). Nodes leave a margin, and that site passes on all of those 40 seeds.

| design, each on top of the last unless marked | *over*, seeds 1 and 2 | *crowd*, seeds 1 and 2 |
| --- | --- | --- |
| before | 0.70, 0.79 | 0.47, 0.60 |
| a reserve of 0.1 below a slack of 0.45 s; an isolated pole turns nobody away | 0.960, 0.967 | 0.69, 0.86 |
| no forced move of a playing phone towards full poles | | 0.87, 0.85 |
| the reserve below a slack of 0.75 s | -, 0.978 | 0.97, 0.96 |
| a shed viewer resumes first; a lone pole's reserve follows the slack | 0.974, 0.972 | 0.98, 0.97 |
| not kept: shedding only below a slack of -0.5 s | 0.966, 0.972 | 0.96, 0.90 |
| not kept: no move of a playing phone to a pole whose open pages exceed its capacity | | 0.91 to 0.97 on seeds 44 to 46, against 0.95 to 0.98 |
| a reserve of 0.13, and the usual goodput for newcomers | 0.973, 0.986 | 0.98 to 1.00 on seeds 44 to 46 |

That design left 177 playing in *p800* on two of five seeds, where `AtLeast180PlayHoweverManyAsk` requires 180. Each remedy had a side effect:

| design, 8 seeds | *p800*: playing at 20 s | *storm*: playing at 26 s | *over* |
| --- | --- | --- | --- |
| starting viewers leave a reserve only below a slack of 0.3 s | 179 to 192 | 175 to 191 | |
| instead, the measurement leaves out 1.5 ms for each refusal | 183 to 191 | 175 to 193 | |
| newcomers are also charged for that airtime, and the reserve starts at 0.2 s | 182 to 193 | 181 to 198 | 0.967 to 0.995 |
| the whole reserve during a wave of arrivals | 182 to 197 | 178 to 195 | 0.955 to 0.994 |
| refused viewers cannot fill a peak of the measurement (kept) | | | 0.980 to 1.000 |

**Tests.** `CellTest`, `CellBalancerTest.DisassociatesNoPlayingPhoneThatMayChooseAFullPole`, `NodeAdmissionTest`; `tests/cases/simulation/overfull_pole_freezes_admitted_viewers.py`.

**Cost.** An overfull pole plays about 202 viewers, where it played 210 to 228 with freezes. A pole of nodes admits an eighth fewer.
The last column also has that day's changes to the backbone.

| unused seeds 701 to 703 | 1cce79a | after |
| --- | --- | --- |
| *over*: admitted good | 0.808, 0.879, 0.916 | 0.997, 0.986, 0.997 |
| *over*: good | 0.622, 0.659, 0.669 | 0.656, 0.644, 0.652 |
| *crowd* with three announcements: admitted good | 0.284, 0.573, 0.521 | 0.977, 0.964, 0.996 |
| the same: good | 0.251, 0.503, 0.456 | 0.801, 0.805, 0.803 |
| front-row: good | 0.998, 0.998, 0.998 | 0.995, 0.999, 0.999 |
| layer-herding: good | 1.000, 1.000, 0.990 | 0.993, 0.995, 0.993 |

**Limit.** The two tests that require 180 viewers sit at the radio's capacity, since 620 refused pages take about a seventh of the airtime with their pings. They miss it on 3 and 2 of test seeds 201 to 220.
`NodeAdmissionTest` fails on one of those, with 0.51 s frozen against 0.4 s.

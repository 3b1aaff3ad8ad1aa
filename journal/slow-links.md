# The base layer near capacity

**Problem.** With 10% spare capacity, none of the three sites in `scenarios/margin` played without a stall on any seed.
They needed 100 to 250%.

**What the traces showed.** Passing on whole layers is already a collision-free schedule on a chain: a hop takes 0.43 s, so
the next segment starts when the last is four hops away. Everything else broke that schedule.

- A pole that receives a burst is deaf to its hidden child for longer than the silence timeout, so routes flapped.
- Two neighbours that interleave their bursts each jam a third pole half of the time, which a single probe misses.
- The queue target was shorter than one aggregate, so the radio idled 1 ms in every 5.
- Custody's enhancement layers took a quarter of the channel whatever the base layers needed.
- A sender erased its delivery after 300 ms of failures, as if the pole had left, and a receiver that lost only the
  manifest did not ask until the segment was overdue. Each cost over a second.
- A repeated request followed the tree's newest parent, so one segment came along two paths.
- The first viewer's path followed hop counts, because nothing had advertised measured loss yet.

**Each change turned off by itself,** at commit 1f86cd0. Runs with no stall, of seeds 1 to 12:

| off | chain | hidden-flow | longer-path |
| --- | --- | --- | --- |
| nothing | 12 | 12 | 11 |
| up to four consecutive probes before a long burst | 11 | 2 | 11 |
| more than one aggregate in the queue | 10 | 12 | 8 |
| timeouts that grow with the link's frame time | 12 | 12 | 0 |
| transfers yield to heavy base layers | 7 | 9 | 8 |
| link weights that grow with the cube of the transmission count | 12 | 12 | 3 |
| more lag behind a slow path | 11 | 12 | 10 |
| the player overlaps its first fetches and waits for the second | 11 | 12 | 9 |
| counting heavy base layers as extra load (since removed) | 12 | 12, and 34% more bitrate | 11 |

**Costs found elsewhere.** The cubed weights made the festival's trees chase noise (715 against 767 kbps on a reduced
festival-full), so the power now depends on the link's speed. A silence timeout of 1,500 frame times froze every viewer
of jammed-shortcut for seconds, while 300 made two crossing flows collapse. It now follows the length of the stream's base burst.

**Not solved by these.** Two flows that cross at one pole of a 4 Mbit/s site could still collapse with 64 to 88% spare; see
[promise-check.md](promise-check.md). The cameras then sent half of the time with 85% of their frames colliding. Using the
driver's failure counts to refuse such bursts changed nothing (5 against 4 runs of 8 with no stall), and was not kept.

## Random sites

Three sites had been too few: of 96 random ones at 10% (`bench/spare_capacity.py`, seeds 1 to 96), only 41 played
without a stall, and 25 were frozen for over a fifth of the time. The tables below count runs with no stall on those
sites. Reruns of equivalent code differ by about 5 in 192, so smaller differences mean nothing.

### The player mattered most

A first viewer started two segments behind live. Those two, and the next, then filled a path that gains only 0.2 s
on each segment, so the backlog lasted for the whole run and bursts travelled in convoys. The promise allows 4 s for
startup, and spending them idle builds the same lag with no backlog.

| start, with the experiments below turned on | no stall, of 96 |
| --- | --- |
| 3.8 to 5.8 s behind, and a wait of up to 1.9 s | 62 |
| 3.8 to 5.8 s behind, and a wait of up to 3.8 s (every delay is then over 8 s) | 75 |
| 1.9 to 3.9 s behind, and a wait of up to 3.8 s | 74 |

A wait over 2 s makes a session bad, so only a path's first viewer takes it. The pole tells its phones the transit time,
which it predicts from the route before any segment has come. Applying this to fast links too was a mistake: there a
long transit time is congestion, and single-radio fell from 0.999 good sessions to 0.984.

### Control frames were the other half

Each unicast to a pole that is receiving from a hidden sender is tried eight times, and each try destroys a full frame.
To rank the causes, a scratch copy of the radio model let some frames do no harm. No reported figure uses it.

| harmless | no stall, of 192 | frozen over 20% |
| --- | --- | --- |
| nothing | 146 | 20 |
| probes | 155 | 18 |
| requests, statuses and routing | 162 | 4 |
| both | 175 | 6 |

On twelve of the hardest sites, requests destroyed 4.3% of the data frames, routing unicasts 1.8%, probes 0.7% and hellos 0.6%.

| kept | no stall, of 192: without, with | mean stall ratio |
| --- | --- | --- |
| batched custody messages ([custody.md](custody.md)) | not isolated on these sites | |
| the next segment is requested while the parent sends this one | 146, 150; later 149, 146 | 0.070, 0.064; later 0.061, 0.052 |
| polls wait for 1.7 times the transit time (now 2) | 150, 150 | 0.064, 0.057 |
| polls after 150 frame times, not 700 | 145, 152 | 0.078, 0.068 |
| a request is renewed before it expires | 149, 145 | 0.071, 0.078 |
| no cut-through of long bursts | 144, 149 | 0.077, 0.063 |
| long bursts go in order of publication | 146, 153 | 0.052, 0.045 |
| probes with no aggregation, up to 6 Mbit/s | 153, 160 | 0.048, 0.045 |
| transfers yield from 10% of base airtime, not 18% | 155, 159 | 0.075, 0.060 |

Renewal gains nothing here. It stays because a traced segment waited 3.4 s at a pole whose request had expired unnoticed.

| not kept | no stall: without, with | why |
| --- | --- | --- |
| Paced cut-through, like the raw frames that define the margin | 47, 0 of 96; 3 at 1.5 times the rate | Raw frames run at the edge of a collapse, and need no repair. Any control frame pushed them over it. |
| A receiver broadcasts how long it will be receiving, and its neighbours hold their control frames | 145, 143 to 150 of 192 | Collisions fell from 20% to 16%, but the notices destroyed frames too, and held up repairs. |
| Routing unicasts wait until their neighbour is heard | 150, 159 of 192; another time 150, 154 | It delays failure detection by 1.5 s a hop. It may be worth having for custody messages alone. |
| Aggregates of at most 6 ms, so that a jammed sender stops sooner | 44, 35 of 96 | The overhead exceeded the saving. |
| A sender yields to its receiver after each burst | 74, 71 of 96 | Handovers are where bursts collide, so convoys are efficient. |
| Slower retries of requests | 159, 141 of 192 | Requests and repairs are on the critical path. |
| Polls aligned so that they share frames | 157, 156 of 192 | |

On 120 fresh sites at 10%, 97 then played without a stall, against 50 before. Skipping ahead only at a lag of 20 s, not 7,
saved none of the collapsed ones.

**Not solved.** Several feeds on one chain of up to 4 Mbit/s, and crossing feeds, often stall at 10%; a few of those sites
collapse. At a crossing six hops exclude each other and need about 85% of the time, and the hop that hears both flows
starves. One run of `longer-path` in about 100 moved back to the lossy pole and stalled; its cause was not found.

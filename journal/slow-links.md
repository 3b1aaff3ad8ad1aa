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

**Not solved.** Two flows that cross at one pole of a 4 Mbit/s site can still collapse with 64 to 88% spare; see
[promise-check.md](promise-check.md). The cameras then send half of the time with 85% of their frames colliding. Using the
driver's failure counts to refuse such bursts changed nothing (5 against 4 runs of 8 with no stall), and was not kept.

# What holds back the clips of festival-large

**Problem.** On `festival-large`, 0.97 of the feeds' segments and 0.17 of the clips' had three whole copies within 15 s. Each of four publishers submits a clip of 16 s every 2 s.

**The radio is not the limit.** That is 4 segments of 0.79 MB a second, and 12 copies: 9.5 MB/s. The publishers move 41 MB for each second of airtime, so they need 0.23 of their channel.
Before the viewers came, each delivered exactly 12 copies a second, and when catching up 14 to 15.

**Method.** *Large* is the scenario's first 70 s, with 28 clips from each publisher and without the idle phones and the goal: 11 minutes for a run. *Small* has 14 by 14 poles, ten feeds, 1,790 viewers and one such publisher, for 66 s.

**Two things stop it.**

1. Pauses. While a neighbour's base layer is late, no enhancement layer and no transfer is sent. A trace of the small site's publisher showed pauses for 0.5 to 0.8 of the time, twice for 5 to 8 s.
   In the large one, the first 10 s of the crowd's arrival leave 0.2 to 2.3 copies a second. That is a backlog of 35 segments, and a publisher with a fifth to spare needs 40 s to clear it, oldest first.
2. The share, 0.4 times the slack factor, which falls with pauses and with the neighbours' base layers. It averages under the 0.23 that is needed, so the backlog stays.

| variant | small, seeds 1 to 3: all layers within 15 s | its kbit/s | large, seed 1 |
| --- | --- | --- | --- |
| as it is | 0.72, 0.75, 0.78 | 810, 932, 979 | 0.57 (clips 0.33); 394 kbit/s; good 0.9953 |
| the share ignores pauses | 0.77, 0.77, 0.86 | 933, 984, 966 | |
| the share is at least 0.2 | 1.0, 0.77, 0.86 | 994, 984, 966 | 0.85 (clips 0.76); 376 kbit/s; good 0.9954 |
| the share is always 0.4 | the same runs, event for event: with its credit of 10 s, the pacer never binds at 0.2 | | |
| the custodians overhear each other's copies of a clip | 0.77 | 858 | |
| and all take the segments in one order | 0.75, 0.75 | 819, 821 | |
| and the share is at least 0.2 | 0.89, 0.79 | 987, 947 | |

With no pacing at all, the pauses alone keep it at 0.77 to 0.86 in three of four runs. Reaching 0.95 would mean sending top layers while viewers' base layers are late, or a third of the airtime for three copies.
Overhearing should give the latter and did not: without the common order the publishers' shared symbols rose by only a third, and why the order adds nothing was not traced.

The floor of 0.2 alone was not kept. It also removed the protection of heavy base layers from the feeds' hand-over, which overloaded sites need.

## Clips ignore pauses

Commit 96686fd6 has these variants as environment variables, and the small site as `bench/custody/ho.toml` (80 s, seed 1). The last column is the publisher's airtime.

| variant | all layers within 15 s | a clip's median wait in the crowd | kbit/s | good | airtime |
| --- | --- | --- | --- | --- | --- |
| db3282f8 | 0.71 | 22 s or more | 1,185 | 0.9986 | 12.3 s |
| the share is at least 0.2 | 0.72 | 15 to 24 s | 1,155 | 1.0 | 13.2 s |
| and overhearing, in one order | 0.93 | 9 to 16 s | 1,175 | 1.0 | 13.6 s |
| at least 0.2, and hand-over ignores pauses | 1.0 | 2 to 3 s | 1,174 | 0.9995 | 15.3 s |
| and overhearing, in one order | 1.0 | 2 to 3 s | 1,148 | 0.9991 | 14.3 s |
| 0.4, and it also ignores a saturated channel | 1.0 | 2 to 3 s | 1,174 | 0.9995 | 15.3 s |

The fourth was kept, for clips only. Overhearing saves 7% of the airtime for the same copies, which did not justify it. A feed's hand-over is a constant load and still yields. A publisher can mark
at most 128 segments in 20 s as new, on a fast route only, and their enhancement layers still wait on a saturated channel. So the exception is bounded.

| | all layers within 15 s | kbit/s | good |
| --- | --- | --- | --- |
| `festival-large`, seed 1, db3282f8 | 0.42 (base layers 0.985) | 395 | 0.9994 |
| clips ignore pauses (96686fd6, whose floor also applies to feeds) | 0.98 (1.0) | 411 | 0.9981 |
| `festival-full`, seeds 1 to 3, db3282f8 | 1.0 on seed 1 | 1,039, 978, 1,012 | 0.9987, 0.9987, 0.9982 |
| as kept | 1.0 on seed 1 | 996, 975, 1,026 | 0.9986, 0.9986, 0.9988 |

The picture's differences are within the spread of the seeds. The large site's stalls rose from 6 to 26 sessions of 30,000, and its slow starts from 21 to 53. One of its four publishers fell to 14 to 16 s after the goal's crowd arrived.

**The picture that hand-over costs.** On the small site with feeds alone for 100 s, viewers had 1,390 and 1,214 kbit/s (seeds 1 and 2), and 1,352 and 1,284 when `custody_mb = 1` made the poles refuse nine tenths of the copies.
The difference is within the noise of about 70 kbit/s: a feed's three copies share their transmissions. The refusals also cost 30 s more of control airtime, so this control understates the cost slightly.

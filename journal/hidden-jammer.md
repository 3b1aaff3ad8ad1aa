# A jammer that the sender cannot sense

**Problem.** jammed-landing has 0.80 good sessions, and 0.86 with base layers alone, although the roofline allowed every viewer 440 kbps.

**Raw goodput.** We sent raw full frames with the pacing of `tests/promises/raw_goodput.cpp` on the roofline's trees, with each branch as its own flow,
for 40 s of the jam. Cells are the worst branch's worst 10 s window at the best pace tried, in kbps. A base layer needs 324, or 356 with the 10% margin.

| frames | trees at 52 s, with the `loss` fault | trees at 67 s, around the dead pole |
| --- | --- | --- |
| best effort, 7 retries | 131 | 118 |
| best effort, 100 retries | 356 | 346 |
| video, 7 retries | 6 | 0 |
| video, 100 retries | 239 | 253 |

So base layers do not fit by the definition of the margin. With perfect repair they have 7% to spare, before custody and requests.

**The roofline** gave a hop all the time that the jam leaves. That holds from pole 32, which senses the jammer, to pole 31: 28.4 Mbit/s of raw frames.
The opposite direction carries 12.1. `compute_hidden_jam_factor` now charges that direction about 2.3 times as much.

The site's limit falls only to 400 kbps, so it still passes the screening of `bench/site_sweep.py`, which needs 390. The roofline counts neither collisions
among poles nor the retry limit.

**Open.** With no routing penalty for saturated links, one run had 0.90 good sessions, against 0.82 with it on a slightly later commit.

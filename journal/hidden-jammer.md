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

**Second correction.** The idle wait before each of the jammer's bursts takes 2.1% of the time, which is 8% of what the jam leaves. Counting it lowers the
limit to 366 kbps, so the screening now rejects the site. That is still 14% above the 320 kbps of video that raw frames carry with 100 retries.
Counting hidden poles as further jammers changed nothing: the binding limit is the 50 hops that share the free quarter of the time.

**What remains.** On seeds 51, 52 and 53 the site has 0.85, 0.81 and 0.83 good sessions, and 0.99, 0.79 and 0.95 with base layers alone. On seed 51, enhancement
layers stop 5 s after the jam begins, and the stalls come 5 to 12 s later. The jammed field then sends 190 to 350 ms of data a second, and 80 to 160 ms of requests and control.
Dropping the routing penalty where base layers take 30% of the channel made no difference beyond the noise between seeds (0.68 to 0.90, against 0.82 to 0.93).

**A one-way link.** On generated site 52, a pole's requests all collided at a parent that heard the jammer. The parent's own frames still arrived, so it never counted as silent, and one segment took 7 s.
We tried asking another neighbour after three unanswered requests and 1.5 s. It was not kept, because the gain is within the noise between seeds:

| good sessions | without | with |
| --- | --- | --- |
| site 52, seeds 1 and 2 | 0.728, 0.997 | 0.997, 0.996 |
| site 59, seeds 1 and 2 | 0.92 (an earlier commit), 0.901 | 0.972, 0.842 |
| jammed-landing, mean and range of seeds 51 to 59 | 0.80, 0.52 to 0.95 | 0.81, 0.56 to 0.98 |

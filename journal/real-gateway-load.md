# The last hop on real TCP

Admission had been tuned only in the simulator. The first run of `bench/gateway/measure_last_hop.py crowd` admitted 231 of 400 pages, and 42 froze.
All figures are single runs on a shared host, as good sessions of those admitted. Pages arrive within 20 s at a pole that has just started and
assumes a radio of 150 Mbit/s, which it takes for 68 Mbit/s of TCP.

| each row adds to the last one that was kept | 74 Mbit/s, 400 pages | 74 Mbit/s, 800 | 30 Mbit/s, 400 |
| --- | --- | --- | --- |
| base layers that fit | 231 | 231 | 93 |
| "Stop pings from deepening an overload" | 174 of 234 | 165 of 222 | 0 of 107 |
| the nominal rate has no weight after 2 s of measurement | 176 of 235 | | 43 of 90 |
| the load includes 1,000 bytes a second of overhead | 229 of 229 | 112 of 229 | 52 of 87 |
| dropped: page files yield while segments are late | 229 of 312 | did not end | 76 of 213 |
| new sessions leave room for the recent rate of page files | 217 of 217 | 206 of 206 | 69 of 81 |

- The nominal rate kept a tenth of the estimate's weight for ever. That is invisible where the nominal rate is right.
- A base layer of 300 kbps was 307 kbps on the wire. An overload of 2% never reaches `shedding_load`, so it drains every buffer.
- I expected yielding to cost nothing. But a pole at a load of 1 is always late, so arriving phones did not get the page for over a minute.

## Stock players

A request without `buffer_ms` counted as having 4 s, even a player's first. On a busy pole all 227 admitted HLS clients froze or started late.
With the buffer bounded by what the client has requested, 226 of 226 were good.

## A link far slower than its nominal rate

At 30 Mbit/s with a nominal rate that matches, 82 of 82 were good. Otherwise the estimate takes 3 s to converge, and the viewers of those seconds
suffer: they get four layers that then share the link with the arrivals, and the window holds 300 ms, so a first segment plays more than 8 s behind
the camera. These trials were a few lines each and were not committed. They ran before "Send a viewer with a short buffer the base layer alone".

| 30 Mbit/s, 400 pages, seed 2 | good |
| --- | --- |
| no change | 57 of 83, 60 of 82 |
| enhancement layers allow for the bytes in flight | 71 of 82 |
| the window follows 1.25 times the measured rate | 53 of 82 |
| both, with the window at the measured rate | 79 of 82; 60 of 83 with twice the allowance |
| and a first segment allows for the window's drain time | 75 of 79; 77 of 82 with twice the allowance |
| or no session starts while segments are late | 64 of 78 |

None reached 0.99, and the spread between runs is as large as the gains. A lasting load between 1 and `shedding_load`, as after a small fall of
the link's rate, is still never shed.

## The backlog that arrivals leave

Seven simultaneous runs on a busy host had given 0.34 to 0.95 at 74 Mbit/s. The same commit (8656dcf) gave 0.99 to 1.00 in nine runs of 40 s on an idle
host, so the trigger was the host. The fault was the margin. Each new viewer needs 2.5 segments at once, so the wave left the link 1.9 s behind. At a load
of 0.98 that took 100 s to repay, and viewers had 1.1 s of buffer meanwhile. With 800 pages, admission also saw less than half of the files' rate, which was
measured as they were written, between bursts of segments.

These runs lasted 40 s, twelve at a time on 32 cores, so clients stalled for 0.1 to 1.2 s. All measure files as they are queued. Cells are `admitted_good_ratio`.

| change | 74 Mbit/s, 400 | 74, 800 | 30, 400 |
| --- | --- | --- | --- |
| none | 0.39, 1, 1 | 0.01, 0.01, 0.39 | 0.85, 0.58, 0.95 |
| A: refused viewers leave 8% for a backlog (kept) | 0.93, 1, 1 | 0.08, 0.71, 0.41 | 0.55, 0.79, 0.69 |
| so do starting viewers (admits only 196 to 207 of 400) | 0.74, 0.91, 1 | 0, 1, 0.60 | 0.63, 0.73, 0.82 |
| A, and files yield to late segments for 4 s (kept) | 0.91, 1, 1 | 0.62, 1, 1 | 0.73, 0.79, 0.71 |
| A, and the first segment allows for the queue (kept) | 0.92, 1, 1 | 0, 0.10, 1 | 0.94, 0.96, 0.94 |
| A, and the estimate is at most 1.25 times the measurement | 0.98, 0.99, 1 | 0, 0, 0.41 | 0.82, 0.97, 0.94 |
| A and those three | 1, 1, 0.99 | 0.13, 1, 1 | 0.96, 0.96, 0.95 |

- A then kept a simulated pole at 175 viewers after a storm of 800, below the 180 that a test requires; without A, another dipped to 176. So A now applies only
  within 200 ms of a starting viewer (182 and 185). With 2.25 s the first was 178: both tests are within a few viewers of their bound.
- Once the backlog drained, a slow link used half of the window and was no longer measured. The estimate returned to the nominal rate, and 144 played where 140 fit.
  Sizing the window by the measured rate fixed that, but took harsh-radio from 0.993 to 0.990 on eight seeds. Judging saturation by the measured rate gave 0.994, and is kept.
- The simulator is unchanged within its noise, before and after the kept rows: front-row 0.9965, 0.9959; grandstand 0.9964, 0.9953; main-stage 0.9955, 0.9959;
  layer-herding 0.898, 0.895 (seeds 11 to 16; 11 to 14 for main-stage).

## layer-herding has another cause

Its pages load before the taps. 200 viewers take 0.97 of a pole's steady capacity of about 205, and the measured capacity falls to 170 while 100 sessions start
each second. So a tenth are refused. Means of seeds 1 to 4 (1 to 3 without steering); the target is 0.99:

| design | good | worst seed |
| --- | --- | --- |
| no change | 0.879 | 0.853 |
| no steering | 0.870 | 0.845 |
| the first segment allows for the queue (kept) | 0.910 | 0.887 |
| the nominal rate weighs 8 s, not 2 s | 0.945 | 0.915 |
| a burst is admitted up to 1.2, and shed above 1.26 | 0.784 | 0.490 |
| that, with later pings | 0.883 | 0.713 |
| that, and the first segment allows for the queue | 0.937 | 0.780 |
| that, and every page starts 1 s closer to the camera | 0.988 | 0.983 |

The better rows trust the nominal rate or admit 20% above the measurement. That is right only because this crowd happens to fit, and I expect it to freeze everyone when
a crowd does not, as the prior's weight did above. None is kept.

## Throughput

`measure_gateway.py load` fell from 18,100 base segments a second (c3ac295) to 2,540. Most of that is the limit on one client's CPU time. For each second of CPU time
it serves 6,790, and 380 first pages of the catalogue where c3ac295 served 5,200 a second. That remainder has not been profiled.

## CPU time

With 800 pages, `ResponseQueue::compute_slack` took 21% of the daemon's samples, because each refused page retries twice a second. Admission now
reuses its result for 20 ms, which leaves 7%. `ViewerTable::sum_viewers` takes another 7%.

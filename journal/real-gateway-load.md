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

## Unsolved: a link far slower than its nominal rate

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

## CPU time

With 800 pages, `ResponseQueue::compute_slack` took 21% of the daemon's samples, because each refused page retries twice a second. Admission now
reuses its result for 20 ms, which leaves 7%. `ViewerTable::sum_viewers` takes another 7%.

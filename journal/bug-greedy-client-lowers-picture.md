# One client's downloads lowered another viewer's picture

A model that reproduced [the freeze](bug-greedy-http-client-freezes-viewers.md) at 1cce79a saw it. It is open: a fix was tried and undone.

**Cause.** Base layers go before all enhancement layers, and nothing limits their rate off the access radio.

**Attempt.** `DownloadPacer` limited each run of consecutive segments to 1.33 times real time after a burst of 6, while another client's viewer lacked layers. A rate for each address would freeze an office.
A request that followed others which still waited was not urgent, and prefetched nothing.

These are the viewer's last eight segments beside 30 connections, on a loaded host. The rows for 3 and 4 Mbit/s are single runs, from before that last rule covered cached segments.

| tunnel | before | after |
| --- | --- | --- |
| 4 Mbit/s | 1 layer in 6 of them | 2 or 3 layers |
| 3 Mbit/s | 1 layer | 2 layers in 7 of them |
| 2 Mbit/s | 1 layer | 1 layer |

**What failed.** At 2 Mbit/s a second viewer in real time costs nothing, so a stricter limit may work. None of these did:

| attempt | result |
| --- | --- |
| a burst of 18, with a segment's token valid for as long as it is requested | no limit, since the client cycles through its segments |
| tokens that expire after 10 s | 59 responses instead of 85; 1 layer |
| a burst of 6, and no prefetch for parallel requests | about 38; 1 layer |
| those requests not urgent, over 55 s | 2 layers for at most 12 s, in 2 of 4 runs |

A layer that is dropped stays away for 15 s or more, so one burst is enough to lose it.

**Why it was undone.** A response that lacks layers does not show that a link is full: a parallel download gets such responses on idle links too, and counted as a viewer. A model that tested the pacer measured these
on idle tunnels, after a download at another address:

| client | without the pacer | with it |
| --- | --- | --- |
| a sequential download of a 60 s clip | 0.6 s | 31.5 s |
| a download of 40 segments on 8 connections | 0.1 s | 20 s, and 22 responses with 503 |
| hls.js at double speed for 40 s | no stall | 7 stalls |

Another attempt needs a signal of congestion from the link, and the client's identity in mesh requests for viewers at other poles.

**Cost.** None, since the code is gone.

**Tests.** `tests/cases/gateway/greedy_client_lowers_picture.py` uses 2 Mbit/s, and still fails.

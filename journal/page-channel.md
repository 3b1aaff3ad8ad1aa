# One connection on which the pole sends

## Problem

With dozing phones, TCP and the page's real traffic in the model (91a0309), main-stage had 0.13 good sessions and front-row 0.03. The page's policy
existed twice, in TypeScript and in the simulator. Figures below are from seed 1 unless stated.

## Requests or a subscription

Both transports ran on the same `PlayerPolicy`, admission and queue. The commit "Prototype requests for each segment, and waking a phone first" has
them. 220 browsers at one pole, means of three seeds:

| transport | admitted | good sessions |
| --- | --- | --- |
| the pole sends | 175 | 0.794 |
| a request for each segment, when it is due to exist | 165 | 0.745 |
| the same with jitter | 172 | 0.649 |
| the pole wakes the phone with a few bytes, and sends once they are acknowledged | 95 to 153 | |

We expected waking to win, as it had in an earlier trial. It costs two more uplink frames for each segment, and an uplink frame is expensive: half
of them are lost, and a ping with its answer takes a tenth of a base layer's airtime. A window longer than a beacon period hides the doze for nothing.
We kept the subscription. It also moves most decisions to the pole, which leaves `PlayerPolicy` 200 lines.

## What each change gained

| change | measurement |
| --- | --- |
| RTS threshold on the access radio of 0, 500, 1,600, 3,100, 6,000, 12,000 bytes | 191, 186, 192, 193, 200, 201 admitted at one pole. We use 9,000 |
| A second window in best effort, 0.25, 0.4, 0.6 of the first | 0.997, 0.975, 0.588 good with 212 viewers. Only for responses that are not urgent: 0.719 |
| The page's files in the same queue, and at most about 40 phones in the window | front-row 0.055 to 0.48. Hundreds of phones woke at one beacon, and collided until they dozed again |
| A playing page pings after 2.4 s of silence, not 0.7 s | `admitted_good_ratio` 0.56 to 0.96 with 400 at one pole. Pings had made a late pole later |
| It also pings with 0.65 s of buffer left, after 1.2 s of silence | 50 s of front-row 0.942 to 0.959, grandstand 0.973 to 0.985 |
| Half of the window | front-row 0.983 to 0.993, grandstand 0.993 to 0.998 |
| The base layer alone below 2.5 s of buffer | 80 s of harsh-radio 0.919 to 0.944; it costs festival-1000 about 3% of its picture |

A window that followed the measured goodput limited that goodput, and shrank without end. It now follows the nominal rate.

## A slow link that is not the access radio

Only the radio's queue limited a page with a short buffer to the base layer. Through a proxy or a cable, a starting page got every cached layer: 750 kB, or
11 s on a link of 520 kbit/s that stalls for 1.2 s in every 2.5 s. On a live feed the pole reset that transfer as stale, and the next connection again knew nothing
about the link. In Chromium, 6 of 6 such pages had no picture after 30 s. With the same rule off the radio, 6 of 6 started; five played all of the next 41 s, and one 36 s.
A clip had hidden this, because nobody had brought its upper layers into the cache.

That reset also hit steady transfers of over 1 s, because a receipt shows no progress until the whole segment has arrived. The new connection had no estimate of the link, skipped
to live too late, and froze the page, which made the test of a weak link fail at random. A transfer now counts as interrupted only where its progress is visible.

When such a stall hit a page's first segment, the page opened a second connection, whose handshake overtook the next 16 kB of the old one. It then
fetched the segment again, in 1 of 6 phases of the stall. The page now waits 0.4 s for the old connection. After a roam that one is reset, so nothing waits.

## The tail of transfer times

On a full pole, 5% of base layers took over 0.5 s and 0.5% over 0.9 s, against a mean of 0.2 s. We blamed TCP's timers. As a diagnosis, a minimum
retransmission timeout of 30 ms, and then a congestion window that never shrank, left that tail unchanged (5.2% and 5.6%). What remains is the phone's backoff:
beside a saturated video queue it advances by two or three slots for each 3 ms aggregate, so a few failures in a row cost half a second.
Idle gaps help, and a smaller window creates them:

| | over 0.5 s | front-row | layer-herding, with 200 at each pole |
| --- | --- | --- | --- |
| the whole window | 5.4% | 0.983 | 0.865 |
| 0.75 of it | 4.5% | 0.990 | 0.847 |
| 0.55 of it | 3.3% | 0.993 | 0.027 |
| paced at the nominal goodput | 3.8% | 0.996 | 0.825 |
| paced at 0.91 of it | 3.2% | 0.997 | 0.197 |

So the window is half while the traffic allows it, and whole for a full pole or a near deadline. Less than half gained nothing. A real access point
could also lower phones' largest contention window through WMM, which the radio model fixes at 1,023.

## The delay after an outage

`PageOutageTest.NoSegmentPlaysOverEightSecondsLate` passed on its default seed and failed on 4 of seeds 1 to 6, at 8.07 to 8.44 s. In all five traced failures the pole
sent the segment at a delay of 7.2 to 7.7 s, and it arrived 0.33 to 1.23 s later. In four, the header alone took over 0.2 s, so its own `live_ms` understates the delay.
The pole allowed 1 s for a transfer after a stall of over 750 ms, but only 0.26 s on a new connection. No margin bounds a TCP transfer.

The page now compares the segment's arrival with the earliest origin of all its headers, and discards a late one. In those five cases its estimate was 9 to 24 ms below the
checker's, so the pole states a limit that is 50 ms lower than its own.

| design | test seeds that pass | main-stage-failure `good_session_ratio`, seeds 41, 42, 43 |
| --- | --- | --- |
| the pole's outage margin, and its reset of a stale transfer | 2 of 6 | 0.9980, 0.9965, 0.9937 |
| the page discards; no outage margin (chosen) | 21 of 21 | 0.9980, 0.9965, 0.9943 |
| the same without the reset | 9 of 9 | 0.9971, 0.9965, 0.9920 |

We expected the reset to be redundant too. Without it, stalled sessions rose from 23 to 32 over the three seeds; we did not trace why. It is also the only guard of a page's
first segment, for which there is no earlier header. It stays, as does the margin of 0.26 s, which avoids transfers that the page would discard.

The limit of two discards is restored only by a segment that arrives before the buffer is empty. With a limit for each stall, a link that stalls after every segment could discard two of every three.

With discards, `ALargeAccessPointRecoversFromAnArrivalStorm` failed on its default seed (179 playing, against 180). The pole now states no limit while its radio has a backlog
of 0.9 s, and that seed passes. This is no measured gain: of seeds 0 to 5, the test passes on 4 without discards, 5 with them and 4 with this condition (the worst: 176, 179 and 168 playing).

With that condition and the later last-hop changes, the outage test passes on seeds 1 to 20. main-stage-failure has 0.9954, 0.9951 and 0.9911 on seeds 41 to 43, against
0.9977, 0.9945 and 0.9905 without this work: one seed is lower and two are higher.
